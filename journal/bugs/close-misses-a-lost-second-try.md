# `close` took an abandoned try at a step for the last one

An independent tester found this.

**How it showed.** A job saved step 100, rolled back from its memory, and saved step 100 with `generation=1`, which was skipped. `close` raised nothing, and the step restored the abandoned state.

**Cause.** `close` excuses a last save whose step is committed. Its list of those steps ignored the generation.

**Fix.** The list has each step with its generation.

An older page says that `close` only warns if the last snapshots were skipped. Four runs of 300 snapshots with no work between them, on one and two ranks, all raised `NotSavedError`. The warning remains for a program that has read the skipped snapshot's `status`, and for ranks that stop at different steps.

**Test.** `test_close_raises_for_a_lost_second_try_at_a_step_whose_first_try_is_committed` in `tests/integration/save/test_rollbacks.py`.

**Cost.** There is none.
