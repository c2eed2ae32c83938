# A scheduler did not fit another split of the layers

An independent tester found this.

**How it showed.** With a parameter group for each layer, a job went from one stage to two. The restore returned, and the scheduler's next step raised. From two stages to one, the restore was refused though all rates were equal. And a stage that had moved to another rank got that rank's base rates in silence.

**Cause.** A scheduler has lists with an item for each group, and they came back as they were saved.

**Fix.** If the number of groups has changed, each group gets the item of the group that had its parameters, and the restore raises if there is no single one. If stages differ in their rates and a rank does not get its own saved values, the base rates come from its groups.

The rest of the last case is open. A stage that has moved still gets another stage's other plain values, such as a decay of its own. A cure must find a saved rank with the same role, and today that takes a read of every rank's entry.

**Test.** `test_a_scheduler_s_lists_follow_the_groups` and `test_a_stage_that_has_moved_to_another_rank_keeps_its_schedule` in `tests/integration/torch/test_new_splits.py`. One case of the second is expected to fail.

**Cost.** There is none.
