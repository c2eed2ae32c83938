# A rollback from memory mixed two tries, though the calls showed it

**How it showed.** A developer checked the argument that [no call shows a rollback from memory](changes-that-no-call-shows.md), and found a case that it does not cover.
Both ranks saved step 9, and only rank 0 saved step 10. Both went back to before step 9, and saved 9 and 10 again. Rank 1's second try at step 10 joined rank 0's first, and committed.

**Cause.** An attempt counts the calls at its own step only. Nothing noticed that rank 0 had saved step 10 before its second step 9, and rank 1 after.

**Fix.** Each rank keeps a digest of the steps to which its calls have gone back (`Attempts.turns`), and sends it with a save. A rank that goes back to an earlier step while a save is undecided says so, with the same word as for [a restore](rollback-by-a-reader-mixes-two-tries.md).
The save fails if it has such a word and the digests differ. Ranks that make the same calls have the same digest, so they never lose a save to this. The leader remembers nothing for it, so a new one judges alike.

**What stays open.** If the rank that left the save out repeats none of its own earlier saves, or no collective makes it wait until the other has gone back, the calls may be those of a sound job when the save becomes complete.
Rank 0's second call at that same step proves nothing, since all ranks of a sound job may save a step twice, and a slow rank's second call may come after the commit.
To fail every save whose ranks have made different numbers of calls would not catch that case either, and would cost a job that has left out one save its next ones too.

**Tests.** `tests/simulation/cases/test_rollbacks_from_memory.py`.

**Cost.** `OtherRestores` has two new fields, which a rank sends only once it has repeated a step or gone back. Nothing stored has changed.
If one rank has repeated a call alone since the last restore, the job loses a save that still lacks a rank when the job goes back to an earlier step.
