# The upgrade kept an archive's steps as an operator's

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**How it showed.** An independent tester found it on real processes. After an upgrade and a later rewind, the archive refused each of its old step numbers as kept by an operator. `close` raised, and the copy that it advised was refused.

**Cause.** The rule for older archives used `keep` to spare their steps, which also bars their replacement, and fails beyond 1,000 steps.

**Fix.** It gives them an earlier retention that keeps all. `ls` shows that reason, and `rm` removes them.

**Test.** `test_an_older_archive_s_steps_do_not_bar_a_job_after_a_later_rewind` in `tests/unit/test_ancestry.py`.

**Cost.** A job that makes such a step again replaces it, as it does any other.
