# Clearing away a fetched copy deleted the archive's only one

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**Who found it.** An independent tester, on real processes.

**How it showed.** A run had moved to a new store. Somebody fetched a kept step from the archive, and later freed the room with `keep --undo` and `rm`. The job's next copy deleted the step in the archive. No release had this.

**Cause.** [An earlier fix](a-moved-run-cannot-release-its-keep.md) took every `keep --undo` of a copy for a release in the archive.

**Fix.** It counts only while the store has a new save of that step, which is the case that the earlier fix was for.

**Test.** `test_clearing_away_a_fetched_copy_leaves_the_archive_its_kept_step` in `tests/unit/test_ancestry.py`.

**Cost.** A moved run's earlier kept steps take room in the archive until somebody releases them there.
