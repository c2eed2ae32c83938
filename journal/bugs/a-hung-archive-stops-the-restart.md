# A job cannot start while its archive's mount hangs

An independent tester found it on real processes, with a FUSE mount whose daemon was paused.

**How it shows.** The store is well. `Checkpointer(...)` blocks with no warning until the archive's mount wakes, whatever its `timeout`.

**Cause.** The links in the archive's path were followed on the caller's thread, before the check that is guarded against such a mount.

**Fix.** A thread follows them. If it has no answer in 15 s, or a shorter `timeout`, the path is used as it is written.

**Cost.** Such a start waits that long once more. A store whose own mount hangs still blocks the constructor and the verbs.

**Test.** `tests/unit/test_archive_address.py`.
