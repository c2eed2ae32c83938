# A kept interrupt hid a write from another Checkpointer's overlapped save

A reader of [the watch of pages](overlap-misses-a-write-through-numpy.md) found this.

**How it showed.** A `KeyboardInterrupt` ended an overlapped save, and the program kept the exception. Another Checkpointer then saved the same tensor with `overlap=True`, and committed a write through NumPy that came before its copy had ended.

**Cause.** The exception's frames held the first save's watch, and a page can have only one. The save let go of it for an `Exception` alone.

**Fix.** It lets go for whatever is raised, unless a copy is still running.

**Test.** `test_nor_does_a_kept_interrupt` in `tests/integration/torch/test_unversioned_writes.py`.

**Cost.** There is none.
