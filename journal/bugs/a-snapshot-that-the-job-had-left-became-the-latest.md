# A snapshot that the job had gone back from became the latest step

**Who found it.** The simulator and two independent testers.

**How it showed.** A job rolled back with a plain `restore` and held new snapshots. The commit of the diverged one then ended, and the next restore gave that. After a kill, a restart also resumed from a diverged snapshot that the local disks still had. And a change of leader made it forget that a first snapshot had been left.

**Cause.** A restore may be only a read, so [it ends nothing](../reads-end-no-work.md). But nothing ended the old snapshot later either, and the one mark of a rollback was in the leader's memory.

**Fix.** A whole snapshot below an earlier one proves the rollback. `Launch.left_before` says so before that snapshot is held, and all earlier ones then end, in memory and on the disks. If one has been committed behind the restore, the new one is committed at once. The write that answers a restore now stores the mark, `Launch.rolled_back`.

A job that dies before its next snapshot has told nobody, so no store can know. `rewind=True` covers that.

**Cost.** One write for each rollback. While the store cannot make it, snapshots are only staged. If all hosts are lost before the disks have a new snapshot, the restart gets the last commit.

**Test.** `tests/simulation/cases/test_left_snapshots.py`, and `test_no_first_snapshot_is_owed_that_becomes_whole_after_the_job_has_gone_back`.
