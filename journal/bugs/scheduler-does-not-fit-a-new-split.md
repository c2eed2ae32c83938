# A scheduler did not fit another split of the layers

An independent tester found this.

**How it showed.** With a parameter group for each layer, a job went from one stage to two. The restore returned, and the scheduler's next step raised. From two stages to one, the restore was refused though all rates were equal. And a stage that had moved to another rank got that rank's base rates in silence.

**Cause.** A scheduler has lists with an item for each group, and they came back as they were saved.

**Fix.** If the number of groups has changed, each group gets the item of the group that had its parameters. The restore raises if there is no single one. If a rank gets base rates that are another stage's first rates, it takes those of its own groups.

The first form did more, and an independent tester broke it three ways. It fitted any list of another length, though the groups were unchanged. It let stages merge if their first rates were equal, and so gave one the other's peak rate. And it reset base rates that the program had lowered. Merged stages were refused again, until [a later fix](resplit-scheduler-is-refused.md).

A stage that had moved still got another stage's other plain values, such as a decay of its own. [That is fixed too](one-ranks-values-for-all.md).

**Test.** `test_a_scheduler_s_lists_follow_the_groups` and the three tests after it, in `tests/integration/torch/test_new_splits.py`.

**Cost.** A restore of several stages onto another number of groups is refused if a list other than the rates has unequal items.
