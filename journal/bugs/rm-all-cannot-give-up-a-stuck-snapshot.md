# `rm --all` could not give up a snapshot, though errors advised it

An independent tester found this, on real processes.

**How it showed.** A dead job's snapshot did not fit the storage. The restart's error advised `rm --all`, which said for minutes that the run was being written, or that it had no checkpoint. It said the latter too if the run had no commit and the hosts had been silent for a minute, and the snapshot came back with them.

**Cause.** Agents that retry a commit are neither silent nor [stranded](stranded-snapshot-bars-rm-for-ever.md), so their launch counted as a writer. And a silent launch counted as dead only while the leader had it in memory, which it drops after that same minute.

**Fix.** For `rm --all`, a launch that has an uncommitted snapshot is dead once it has lost a worker and none has been heard for a minute. The verb also sees a snapshot that only the record still names. `copy` and `rm --lost` keep the stricter test, since their users have not asked to give a snapshot up.

**Test.** `test_a_run_can_be_removed_though_a_dead_job_s_snapshot_cannot_commit` in `tests/simulation/cases/test_removal_beside_snapshots.py`.

**Cost.** `rm --all` no longer waits for a rescue that takes over a minute. Within that minute, a run with no commit still answers that it has no checkpoint.
