# After one rank alone had read through a reader of all ranks, no save committed

> **Replaced in part.** The leader no longer compares counts of other objects' restores, since [tries are ordered](../ordering-tries.md).

A tester of the fixes to programs found this, as `one_rank_reading_stops_all_saves`.

**How it showed.** All ranks opened a read-only Checkpointer, and only rank 0 restored. Every later save failed with "could mix two tries".

**Cause.** The fix in rollback-by-a-reader-mixes-two-tries.md took the other ranks for ones that had yet to make that restore.

**Fix.** A save also says which launches its process has closed. A rank that has closed the reader can make none of its restores any more, so its save is not from before one.

**Test.** `tests/integration/save/test_beside_a_reader.py::test_saves_go_on_after_only_one_rank_has_read_through_a_reader_of_all`.

**What stays open.** Saves still fail, loudly, while the other ranks keep that reader open. The same test shows it in a case that is expected to fail.
No rule can let those saves commit and keep two tries apart. Rank 1 has saved step 2 and has not restored, and rank 0 has restored and then saved step 2. Those are also the calls of a job in which rank 0 left out its first try, and rank 1 has yet to roll back.
Rank 1 may wait in `commit` in both, so waiting tells the leader nothing. We keep the failure, since `restore` is documented as a call of all ranks, and the error names the remedy.
