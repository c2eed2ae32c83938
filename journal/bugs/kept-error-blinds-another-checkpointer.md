# A kept error turned off the watch of pages for the next Checkpointer

A tester of [the watch](overlap-misses-a-write-through-numpy.md) found this.

**How it showed.** A program kept the error of a refused overlapped save, and opened a new Checkpointer. Its overlapped saves committed later writes through NumPy.

**Cause.** The error held the watch, a page has only one watcher, and only the old Checkpointer's next save would have let go.

**Fix.** A save that raises ends its Checkpointer's watches, unless a copy is under way.

**Test.** `test_nor_does_a_kept_error_blind_another_checkpointer` in `tests/integration/torch/test_unversioned_writes.py`.

**Cost.** There is none.
