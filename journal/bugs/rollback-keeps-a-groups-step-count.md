# A rollback kept a count of steps that the optimizer's group had gained

A tester of the clients found this.

**How it showed.** FusedAdam counts its steps in its groups, from its first step on. After a rollback to step 0 the moments were gone and the count stayed, so training went on differently.

**Cause.** An option that the checkpoint lacks is kept, since a program may have added it. An optimizer that goes by position was refused for it.

**Fix.** If the saved optimizer had no state and the present one has some, a group's `step` is dropped, unless it was saved or is among the optimizer's defaults.

**Tests.** `test_a_rollback_takes_back_what_the_first_step_added_to_a_group` and the test after it, in `tests/integration/torch/test_torch_resuming.py`.

**Cost.** Any other option that was not saved still stays in a restore by name. A first version dropped them all, which [was a bug](rollback-drops-a-groups-options.md).
