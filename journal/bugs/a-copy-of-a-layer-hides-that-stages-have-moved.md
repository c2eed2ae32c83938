# A copy of a layer hides that stages have changed ranks

> **Replaced in part.** A restore no longer works out a rank's role. A value that differs [goes to its own rank or group, or is refused](../values-that-differ.md).

Found by an independent tester.

**How it showed.** Stage 0 trained one layer and had a frozen copy of the only layer of stage 1. The stages changed ranks. With the model and the optimizer in the state, each scheduler got the other stage's `step_size`. The only warning was the usual one of other stages' optimizer entries. If one stage had a `SequentialLR` and the other a `StepLR`, the restore raised `KeyError: '_schedulers'`. Without the copy, both were right. The release does the same.

**Cause.** A rank takes its own saved tree if it holds no name that only other ranks saved (`Saved.is_of_other_ranks`). A fresh optimizer has no entries, so the rank that now trains the copied layer passes, and its scheduler gets the state of the stage that had that rank. The other rank keeps its values because one role is a subset of the other (`has_own_role` in `ValuesOfRanks`). Neither rule asks which parameters the optimizer has.

**Test.** See `test_a_moved_stage_gets_its_schedule_though_the_other_had_a_copy_of_its_layers` and `test_a_moved_stage_s_scheduler_loads_though_the_other_had_a_copy_of_its_layers` in `tests/integration/torch/test_mistaken_schedules.py`.

This is open.
