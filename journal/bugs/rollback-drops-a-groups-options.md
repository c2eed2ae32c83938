# A rollback to before the first step dropped a group's options

A tester of the fixes found this. [An earlier fix](rollback-keeps-a-groups-step-count.md) had caused it.

**How it showed.** A job added a scheduler and an option of its own, and rolled back to step 0. The scheduler raised `KeyError`, and the option was gone.

**Cause.** The rollback took every option that was not saved for one that the first step had made.

**Fix.** It drops only `step`.

**Test.** `test_a_rollback_to_before_the_first_step_keeps_the_options_of_a_scheduler_and_the_program` in `tests/integration/torch/test_torch_resuming.py`.

An option of another name then stayed, which has [its own page](rollback-keeps-what-the-first-step-added.md).

**Cost.** There is no other.
