# A copy undoes the release of a lost step

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

Found by an independent tester.

**How it showed.** A job saved a step with the archive as its store. The step was copied back to the first store, and there it was kept, lost and given up. An operator released the archive's copy with `keep --undo`, and the job's next copy kept it again.

**Cause.** `set_kept` notes a release only for a checkpoint that is a copy, and `marks.keep_lost` keeps each lost step whose release is not noted.

**Fix.** It also notes the release of any step that was kept for the source. The tester wrote this patch, and a developer read it.

**Test.** `tests/unit/test_releases_of_lost_steps.py` failed before the fix.
