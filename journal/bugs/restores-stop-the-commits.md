# A job that restores after every snapshot never commits

> **Replaced in part.** A restore now [ends no commit](../reads-end-no-work.md) unless it rewinds.

**Who found it.** An independent tester, on real processes.

**How it showed.** A job took a snapshot at each step, and then read it, or a reference step, into a second state through its own Checkpointer. After 18 times `commit_every` nothing was committed, and nothing had warned of that.

**Cause.** A restore may be a rollback, so it [ends the commit that a timer has begun](../a-restore-only-reads.md). Each commit took longer than the time to the next restore.

**What was tried.** Restores could put a commit off once. If the job then took another snapshot, its next restore waited for that commit, unless it rewound, or the commit failed or stood still. A second independent tester broke that in three ways on real processes, and it was undone.

- A job rolled back twice to step 10. The second restore waited for the commit of the bad step, whose retention deleted step 10. The restore then raised, or returned the bad step. That is worse than the bug.
- On full disks each restore from memory waited 10 s, until the upload counted as standing still. It then ended the commit before that could fail, so nothing warned.
- After one failed commit no restore waited, and only a commit could change that. So the bug was back.

**Why it is open.** Letting only restores of `"held"` wait would cure the first, but not the job that reads a reference step. The other two pull against each other: a restore that waits after a failure stalls in an outage, and one that does not never finds out that the outage is over.
To let the timer's commit go on behind the restore would bring back the bad step that becomes the latest while its job is well. The store cannot tell a read from a rollback. A read-only Checkpointer tells it, and ends no commit.

**Tests.** `test_a_job_that_restores_after_every_snapshot_still_commits` in `tests/simulation/cases/test_raised_restores.py` is an expected failure. The two tests before it fail with the wait that was tried.
