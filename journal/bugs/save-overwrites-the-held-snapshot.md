# A save took the arena of a snapshot that the leader counted on

> **Replaced in part.** A save now [takes no arena that it has not been given back](save-overwrites-a-kept-snapshot.md).

This covers `save_overwrites_the_held_snapshot`, `failed_save_costs_every_snapshot` and `save_takes_the_arena_of_a_held_snapshot`, which the review of 9c4015d found.

**How it showed.** A job with three arenas in use called `save`, and died before that save was whole. The restart resumed from the last commit, though several later steps had been held.

**Cause.** The save took the arena of the newest snapshot that had no outcome on its rank. The leader may just have called that one held, and released all older ones in its favour.

**Fix.** A save takes only the arena of a snapshot that has its outcome, and that a newer held one has replaced (`Flights.slots_for_a_save`). With `mirror=False`, a newer staged one will do.
If there is no such arena the save is skipped, and `commit` waits for one. Where mirrors are slower than steps, that would skip every save.
So once a rank has skipped a save for this reason, its snapshots leave the last arena alone while one of them has no outcome.

**Tests.** `tests/unit/test_flights.py`, and the two that replace those below.

**Cost.** A save can now be skipped for snapshots, and `commit` can wait for a mirror, which is at most 60 s while the leader serves. After such a skip, the rank has one snapshot at a time waiting for its mirror, and not two.

**Replaced tests.** These demanded that a save is never skipped for snapshots, which is what lost them.

- `test_a_save_is_not_skipped_when_snapshots_have_all_three_arenas` (simulator) and `test_a_save_is_not_skipped_when_snapshots_have_every_arena` keep their scenes.
  They now demand the skip, that the snapshots survive it, and that the next save, or a `commit` at the same moment, commits.
- Two cases of `flush` had a save take the arena of the only snapshot that could be flushed. That scene now demands the skip, and the flush of that snapshot.
  In a new scene a save takes the arena of a flushed snapshot that a held one has replaced, and the flush must end with the save's step or, while that is copying, with its own from the mirrors.
- Both checkers allow a save to be skipped if two of the rank's snapshots had no outcome, or its last mirror had failed. Any other skip still fails them.
- The simulator's excuse "arena taken by a save" is gone, so such a loss now fails a seed.
