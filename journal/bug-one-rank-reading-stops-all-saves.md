# After one rank alone had read through a reader of all ranks, no save committed

A tester of the fixes to programs found this, as `one_rank_reading_stops_all_saves`.

**How it showed.** All ranks opened a read-only Checkpointer, and only rank 0 restored. Every later save failed with "could mix two tries".

**Cause.** The fix in bug-rollback-by-a-reader-mixes-two-tries.md took the other ranks for ones that had yet to make that restore.

**Fix.** A save also names the launches that its process has closed. A rank that has closed the reader can make none of its restores any more, so its save is not from before one.

**Test.** `tests/integration/save/test_beside_a_reader.py::test_saves_go_on_after_only_one_rank_has_read_through_a_reader_of_all`.

**Cost.** `RestoreMark` has a new field. Saves still fail, loudly, while the other ranks keep that reader open, since they may yet roll back through it. They also do once a rank has closed 16 later launches of that size and none has restored. **That part is open,** and the same test shows it in a case that is expected to fail.
