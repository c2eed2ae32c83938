# One rank's read stopped all saves, beside an open reader that all ranks have used

> **Replaced in part.** The leader no longer compares counts of other objects' restores, since [tries are ordered](../ordering-tries.md).

A tester of the fixes found this, as `one_rank_reading_after_a_rollback_stops_all_saves`.

**How it showed.** All ranks restored through a read-only Checkpointer, which stayed open. They opened a second, only rank 0 read through it, and all closed it. Every later save failed with "could mix two tries".

**Cause.** A process remembered only its last restore. On rank 0 the second reader's mark had replaced the first's, so the leader took rank 0 for one that had yet to make the first restore.

**Fix.** A save has a `RestoreMark` for each launch of as many ranks, which says how many restores the process has made through it, and whether it is still open. That also replaces the list of closed launches.

**Test.** `tests/integration/save/test_beside_a_reader.py::test_saves_go_on_after_one_rank_has_read_beside_an_open_reader_that_all_have_used`.

**Cost.** A save has a few bytes for each such launch that is open, and for up to 17 closed ones.
