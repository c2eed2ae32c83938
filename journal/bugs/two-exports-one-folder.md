# Two exports into one folder both succeeded

**How it showed.** The review of 9c4015d started two exports while the leader was paused. Both exited with 0, and the folder mixed their steps.

**Cause.** The folder was checked before the wait for the store, and written after it.

**Fix.** An export claims its folder by creating `.export-in-progress` exclusively, checks again that the folder has nothing else, and removes that file at its end.

**Test.** `test_only_one_of_two_exports_gets_a_folder` in `tests/integration/admin/test_transfer_sources.py`.

**Cost.** An export that is killed leaves that file beside its others.
