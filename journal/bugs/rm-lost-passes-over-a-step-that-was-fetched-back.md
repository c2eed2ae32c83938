# `rm --lost` passes over a step that was fetched back

> **Replaced in part.** `rm --lost` now [asks for a rewind](../archives-in-doubt.md#rm---lost-of-the-latest) in this case.

An independent tester found it.

**How it showed.** A store lost steps 20 and 30. An operator gave up 20, copied it back from a backup, and gave up 30. The next job resumed from step 10. If both steps were given up first, it resumed from 20. And if the only other step is one that a rewind went past, that becomes the latest. `rm` does not name the new latest step.

**Cause.** A copy below the latest step is recorded as abandoned, so that retention takes it first. `_give_up_latest` takes it for a step that a user has left.

**Test.** `test_a_run_goes_on_from_a_step_that_was_fetched_back` in `tests/integration/hosted/test_lost_steps_and_full_folders.py`.

This is open.
