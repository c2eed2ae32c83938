# `report` blamed a step that a rewind had left

**Who found it.** An independent tester.

**How it showed.** A diverged step 250 was kept for study. When the run diverged again at 1000, `report` said that NaNs appear by step 250.

**Cause.** It guessed the history from the step numbers.

**Fix.** It plots the steps in [the record's history](../a-run-records-its-history.md).

**Cost.** None beyond that of the history itself.

**Test.** `test_the_report_does_not_blame_a_kept_step_that_a_rewind_has_left` in `tests/integration/admin/test_diff.py`.
