# A job that restored after every snapshot never committed

**Who found it.** An independent tester, on real processes.

**How it showed.** A job took a snapshot at each step, and then read it, or a reference step, into a second state through its own Checkpointer. After 18 times `commit_every` nothing was committed, and nothing had warned of that.

**Cause.** A restore may be a rollback, so it [ends the commit that a timer has begun](../a-restore-only-reads.md). Each commit took longer than the time to the next restore.

**Fix.** Restores may put a commit off once. If the job then takes another snapshot, its next restore waits for that commit, unless it rewinds, or the commit fails or stands still. To let the commit go on behind the restore would bring back the bad step that becomes the latest while its job is well.

**Test.** `test_a_job_that_restores_after_every_snapshot_still_commits` in `tests/simulation/cases/test_raised_restores.py`.

**Cost.** Such a job stands still for one commit in each `commit_every`. It avoids that by reading through a read-only Checkpointer.
