# A moved run could not release a kept step in its archive

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**Who found it.** An independent tester, on real processes. No release had it.

**How it showed.** A run was moved by `copy` at a kept step, which then reached its archive. After `keep --undo` and a new save of that step, `close` raised.

**Cause.** [A store's silence is no release](absence-was-taken-for-a-release.md) of a step that came with a copy, and it had no other way to release one.

**Fix.** The record lists the last 1,000 copies whose `keep` was undone, and the archive follows that. It would not do to release any copy that the store lists without a mark, since the copy may be older than the `keep`.

**Test.** `test_a_moved_run_releases_the_kept_step_that_it_came_with` in `tests/unit/test_ancestry.py`.

**Cost.** The record has one more field.
