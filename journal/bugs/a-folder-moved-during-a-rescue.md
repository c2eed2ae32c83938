# A folder that is moved during a rescue blocks the restart

Found by an independent tester.

**How it showed.** A job left its `with` block by Ctrl-C, and its folder was renamed at once. A restart there waited for the held snapshot until its `timeout`.

**Cause.** `close` does not wait while an exception is on its way. The old agents still have the snapshot, and know only the old path.

**Fix.** **This is open.** The restart's error now says to put a link at the old path, and the manual says to `flush` first. Three cures were weighed, and none was built. Denying the work would lose the snapshot. A `close` that waited for the rescue would hold up every crash. An agent could follow the folder, but all its launches share one view of the storage, so a new job at the old path would write to the moved store.

**Test.** The case `moved` in `tests/simulation/cases/test_backups.py` is an expected failure.

**Cost.** None.
