# One rank of a follower could not keep the step that it was at

**Found** by [the independent check](../checks/promises-checked-with-followers-and-combiners.md). In a follower of several ranks, rank 0 called `keep` after its evaluation, and got `NotFoundError`. That struck four of the run's ten calls, and needed no fault. The step had been retired, so an evaluator would have lost its best one.

**Cause.** Retention spared the step at the follower's cursor, and the first rank to ask for the next step moved that cursor. The tests had called `keep` on all ranks at once.

**Fix.** Each of the follower's pins has the cursor that it was asked with, and stays until all ranks have finished that restore. Retention now spares the steps at those cursors too. It needs no new field.

**Test.** `test_one_rank_keeps_its_step_though_the_others_have_gone_on`, on each kind of store.
