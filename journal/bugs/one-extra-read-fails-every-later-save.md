# One extra read on a slow rank fails every later save

> **Replaced in part.** The leader no longer compares counts of other objects' restores, since [tries are ordered](../ordering-tries.md).

**This bug is partly open.** Commit cc5024c did not have it.

**How it shows.** A tester of the fixes had both ranks evaluate after each save, on the main thread, through readers with `world_size=1`. Rank 0 came to its saves 2 s late, and once read twice. The next save failed, and so did all later ones. No call raised, and the job trained on with nothing saved.

**Cause.** Restores count from [the last save that was not mixed](second-rollback-mixes-two-tries.md), so rank 0 stays one ahead. At each save, rank 1 then restores between its own call and rank 0's.

**Fix.** The job no longer trains on for ever. After six such failures in a row, they count among the two that stop a job.

**Why the rest is open.** The ranks make the same calls, in the same order, as those of a job in which rank 0 leaves out a save and all roll back, at several steps in a row. To count anew from a refused save is what let that job commit a mix, and a wrong answer is worse than a job that stops. A barrier between `save` and the evaluation avoids it.

One might count the ranks' calls, and count anew from a refused save if the early rank has never saved that step a second time. But a loop that saves only steps beyond its last `save` makes no second call either.
Nor does it help that the slow rank's restore ends before the other's `save`, since a rank that meets an error first may have rolled back by then. `test_no_tries_mix_if_a_rank_twice_rolls_back_before_the_other_has_saved` in `tests/simulation/cases/test_tries_after_a_failover.py` is that job. It makes the calls of the expected failure in the same order, and needs the opposite outcome.

**Tests.** `test_a_job_does_not_train_on_for_ever_while_evaluators_cost_it_every_save` in `tests/integration/save/test_rollbacks.py`. `test_one_extra_read_on_a_slow_rank_costs_only_one_save` there is expected to fail.

**Cost.** Such a job stops, where it saved on cc5024c.
