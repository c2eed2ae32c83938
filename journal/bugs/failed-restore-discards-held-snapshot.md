# A restore that raised discarded the held snapshot

> **Replaced in part.** A restore [no longer discards snapshots](../a-restore-only-reads.md) unless it rewinds, so the store need not know whether it has returned.

**How it showed.** In the review of 9c4015d (`failed_restore_discards_held_snapshot`), step 50 was held, and every rank asked for a name that the checkpoint lacked. The error ended the job, and the restart got step 1.

**Cause.** The leader discarded the snapshots when it chose the step, before any rank had compared its state with the checkpoint.

**Fix.** The pin still bars the snapshots from being committed, but the hosts keep them until the leader hears that the restore has returned on some rank. If instead it has raised on some, and all others have
raised, closed or died, the write that releases the pin lifts the bar (`release_pins`). A restart waits up to 10 s for that. It makes no difference how much the restore had filled, since the snapshot is in the arenas.

A rewind still discards at once. So does, in effect, a job that is killed in the middle of a restore that has raised on no rank. [Another page](raised-restore-and-lost-host-lose-a-snapshot.md) has the job that loses a host then.

**Tests.** `test_a_restore_that_raises_on_every_rank_discards_no_snapshot` and the three after it, in `tests/integration/save/test_rollbacks.py`.

**Replaced checks.** `test_after_a_restore_that_raised_close_commits_the_last_snapshot_or_says_that_it_is_gone` expected the loss. It now demands the commit, and still demands the error if the restore has returned on another rank.
The simulator called it a violation if a snapshot was committed after a later pin. It now allows that only once the pin has gone, if the restore was no rewind and has returned on no rank.

**Cost.** Old snapshots occupy their arenas until just after a rollback has returned, and not only until it begins. So the first call after it can be skipped, if they had all three. `LaunchMember` and `RestoreDone` have a new field.
Nothing stored has changed.
