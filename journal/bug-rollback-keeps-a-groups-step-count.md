# A rollback kept a count of steps that the optimizer's group had gained

A tester of the clients found this.

**How it showed.** FusedAdam counts its steps in its groups, from its first step on. After a rollback to step 0 the moments were gone and the count stayed, so training went on differently.

**Cause.** An option that the checkpoint lacks is kept, since a program may have added it. An optimizer that goes by position was refused for it.

**Fix.** If the saved optimizer had no state and the present one has some, the options that are neither saved nor among the optimizer's defaults are dropped, as `load_state_dict` drops them.

**Tests.** `test_a_rollback_takes_back_what_the_first_step_added_to_a_group` and the test after it, in `tests/integration/torch/test_torch_resuming.py`.

**Cost.** Such a rollback also drops an option that the program or a scheduler has added since that save. In any other restore by name, an option that was not saved still stays.
