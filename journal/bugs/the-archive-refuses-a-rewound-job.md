# The archive refused a job that committed soon after a rewind

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

Two independent testers found this.

**How it showed.** `close` raised, and the archive stayed at the abandoned step.

**Cause.** The archivist pinned the rewind's target, and asked for the history after the next commit. Only the latest stands for what a rewind went past, so that was cut off. The leader then took the older step's refusal for the newer one's.

**Fix.** The offer has the lines from just before the pin, if that step was the latest then. A refusal settles only the step that was tried.

**Cost.** A job that is rightly refused may make one more try.

**Test.** `test_a_commit_during_the_copy_of_a_rewind_s_target_causes_no_refusal` in `tests/simulation/cases/test_archives.py`.
