# A discarded snapshot kept an agent from stopping

> **Replaced in part.** A restore [no longer discards snapshots](../a-restore-only-reads.md) unless it rewinds, so the store need not know whether it has returned.

**How it showed.** In seed 771127 of the simulator, a job died during a rollback, and lost a host and its leader too. Another host's agent was told to stop. It waited, and meanwhile skipped every snapshot of the next job.

**Cause.** It came with the fix for [a restore that raised](failed-restore-discards-held-snapshot.md). The hosts keep a discarded snapshot until all ranks have said how their restores ended, unless a host is lost. A new leader looked for silent hosts only among the ranks that it had heard of.

**Fix.** Once the job has ended and the new leader's wait for its hosts is over, a rank that it has never heard of counts as on a lost host.

**Test.** `test_an_agent_can_stop_after_a_job_has_lost_a_host_and_its_leader_during_a_rollback` in `tests/simulation/cases/test_second_copies.py`.

**Cost.** None beyond that of a silent host under one leader.
