# Undoing one rewind revived the steps that an earlier one had abandoned

**How it showed.** An independent tester abandoned steps 20 and 30, and committed 15, 25 and 35. After rewinds to 25 and back to 35, a follower was given 20 and 30.

**Cause.** A rewind to an abandoned step revived all steps below it.

**Fix.** The record says when each was abandoned. Those from before the step was saved stay so. A rewind to the other branch itself, or a record from before format 7, still loses that knowledge.

**Test.** `test_undoing_a_rewind_revives_only_the_steps_that_led_to_the_latest` in `tests/unit/test_ancestry.py`.

**Cost.** Two numbers in the record for each abandoned step.
