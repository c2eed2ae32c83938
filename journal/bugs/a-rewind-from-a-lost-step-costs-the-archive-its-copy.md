# A rewind from a lost step cost the archive its only copy

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

An independent tester found it.

**How it showed.** A store lost its latest step, which its archive had. `rm --lost` refused, since the dead job might have left a snapshot, and advised a rewind first. After both, the restart's copies retired that step in the archive, in silence.

**Cause.** A run forgot its descent from a lost step only if that was the latest. After the rewind it was not, so the archive took it for a step that the user had chosen to leave.

**Fix.** `rm --lost` cuts the run's lines whenever they end in the lost step. So the order of the two commands no longer matters.

**Tests.** `test_so_do_those_that_it_gives_up_after_a_rewind` and the test after it in `tests/unit/test_ancestry.py`. The tester's case passes on real processes.
