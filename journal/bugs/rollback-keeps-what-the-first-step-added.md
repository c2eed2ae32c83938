# A rollback kept an option that the optimizer's first step had added

> **Replaced in part.** [The stored tree](../the-stored-tree.md) has replaced the hook that watched an optimizer's first step.

A tester of the fixes found this. **A part of it is open.**

**How it showed.** An optimizer began a count in its group at its first step. After a rollback to step 0 the moments were gone and the count stayed.

**Cause.** At the restore, such an option looks just like one that the program or a scheduler has added, and [those must stay](rollback-drops-a-groups-options.md).

**Fix.** An optimizer that is saved with no state, or restored to none, is watched by a global hook before each step and one after it. They note which options its groups gain within the first step. A restore of a step with no state drops just those, unless they were saved (`torch/first_step.py`).

**Tests.** `test_a_rollback_takes_back_a_count_of_another_name`, which was the expected failure, and the tests after it in `tests/integration/torch/test_torch_resuming.py`.

**Still open.** The hooks see nothing if the job has resumed from a later step, if the first step is compiled, if the optimizer is built with state, or if the state has only the optimizer's `state_dict()`. An option other than `step` then stays.
To drop all that was not saved was tried, and broke schedulers. To drop what an earlier restore has brought would break them too, since a scheduler that is built after that restore shares its `initial_lr` with it. `test_so_does_a_job_that_has_resumed_after_the_first_step` is expected to fail.

**Cost.** From then on every step in the process runs the two hooks, which do next to nothing for an optimizer that has state. An option that the program adds within a step that begins with no state, as in its closure, counts as the optimizer's.
