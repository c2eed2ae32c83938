# One rank's read still stops all saves, beside an open reader that all ranks have used

A tester of the fixes found this, as `one_rank_reading_after_a_rollback_stops_all_saves`. **It is open.**

**How it shows.** All ranks restore through a read-only Checkpointer, which stays open. They open a second, only rank 0 reads through it, and all close it. Every later save fails with "could mix two tries". It is loud, and nothing committed is lost.

**Cause.** A process remembers only its last restore. On rank 0 the second reader's mark has replaced the first's, which the other ranks still send. So `require_one_try` takes rank 0 for one that has yet to make the first restore. The fix in bug-one-rank-reading-stops-all-saves.md excuses only readers that a rank has closed.

**A way out.** Keep the last mark of each open reader.

**Test.** `tests/integration/save/test_beside_a_reader.py::test_saves_go_on_after_one_rank_has_read_beside_an_open_reader_that_all_have_used` is expected to fail.
