# One `copy` into an archive let an old job delete what was later committed there

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**How it showed.** An independent tester copied step 20 to an archive by hand, and had a job commit 100, 200 and 300 there. The first store's job was then let in, and retired all three.

**Cause.** A commit gave the archive's run a new id only while a flag was set, and a plain copy cleared that flag.

**Fix.** [A run remembers which checkpoints it has had](../descent.md). It does not matter how a step has reached the archive.

**Test.** `test_work_in_the_archive_after_a_plain_copy_bars_the_store_until_it_is_copied_back` in `tests/unit/test_ancestry.py`.

**Cost.** None beyond that of the lines.
