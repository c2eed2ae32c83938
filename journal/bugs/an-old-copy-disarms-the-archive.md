# An old step that was copied into an archive passed for its newest

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**How it showed.** An independent tester found it on real processes. Step 10 was copied into an archive with 100, 200 and 300, and from there to a new store. That store's job was let in, and retired all three.

**Cause.** Each copy moved its lines to the end of the run's list, and all lines before a step's own pass for its ancestors.

**Fix.** A copy below the latest leaves the list alone, and one that becomes the latest replaces it. A launch extends only the last line.

**Test.** `test_an_old_step_that_is_added_to_an_archive_does_not_descend_from_its_later_ones` in `tests/unit/test_ancestry.py`.

**Cost.** None.
