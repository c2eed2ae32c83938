# An orderly preemption cost the restart a minute under the next leader

The simulator found it, in seed 96000610 of 700421af.

**How it showed.** All agents were told to stop, had the snapshot committed, and exited. Their machines were taken, and the leader changed. The restart waited a minute for a snapshot that did not exist.

**Cause.** A commit recorded that nothing was left only if some worker had gone. These agents exited first, so no leader heard of that.

**Fix.** The commit records it too if the agents of all parts are stopping. If the job goes on with new agents, the leader [takes that back](a-drained-job-holds-nothing-in-an-outage.md) before its next snapshot has an outcome.

**Test.** `tests/simulation/cases/test_reclaimed_hosts.py`.

**Cost.** That needs one write to the catalog. If the agents are told to stop when all is committed already, no commit follows, and the minute remains.
