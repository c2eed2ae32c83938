# A rollback returned on a rank after its snapshot was committed

> **Replaced in part.** A restore [no longer discards snapshots](../a-restore-only-reads.md) unless it rewinds, so the store need not know whether it has returned.

Found by a tester of [the fix that caused it](raised-restore-and-lost-host-lose-a-snapshot.md) (`rollback_returns_after_its_snapshot_committed`).

**How it showed.** A job's own restore raised on rank 0, which exited, while the agent of rank 1 was paused for 15 s. The leader gave the held snapshot back and committed it. The restore then returned the older step on rank 1,
and the restart resumed, with no warning, from the state that this rank had rolled back.

**Cause.** The leader let a restore return whatever had been committed since its pin was made. A rank that had heard of the commit did not even ask.

**Fix.** The write that commits a snapshot notes which restores it has overtaken (`Launch.overtaken`), so the catalog puts that commit and the leave to return in one order. An overtaken restore raises `LaunchError`,
when it gets its pin or when it asks to return. It has then raised on every rank, and discards nothing. A rank asks if it had an uncommitted snapshot when its restore began.

**Test.** `test_a_restore_raises_on_a_slow_rank_once_the_snapshot_was_committed_after_all` in `tests/simulation/cases/test_raised_restores.py` holds the rank up at four points.
The simulator's check had excused this, and [no longer does](../replaced-tests.md#checks-of-snapshots-that-were-given-back-or-stranded).

**Cost.** Such a slow rank raises where it used to return. Format and protocol: a launch's record and `LaunchView` gain `overtaken`, which may be absent. It is part of record format 4.
