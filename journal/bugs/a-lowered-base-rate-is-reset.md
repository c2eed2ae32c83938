# A base rate that the program had lowered was reset

> **Replaced in part.** A restore no longer works out a rank's role. A value that differs [goes to its own rank or group, or is refused](../values-that-differ.md).

**Who found it.** A developer, while comparing the old code with [another fix](a-module-of-another-stage-causes-a-refusal.md). No release had it.

**How it showed.** Two stages began with rates of 2 and 4, and the program halved their schedulers' base rates. Rank 0 alone saved one more tensor, and both restored it on the same layout. Rank 1 got a base rate of 4 in place of 2, without a warning.

**Cause.** A rank that reads what only others saved may have moved, so [base rates that are another stage's first rates](scheduler-does-not-fit-a-new-split.md) were replaced with those of its own groups. That was done even where the rank had kept its own values.

**Fix.** The restore now asks first whether the scheduler drives what it did at the save. If so, its lists are left as they were saved. A stage that has really moved, or whose scheduler fails a condition of that other fix, can still have such a rate reset.

**Test.** `test_a_base_rate_that_was_lowered_to_another_stage_s_first_rate_is_not_reset` in `tests/integration/torch/test_unclear_roles.py`. Its case with swapped stages is expected to fail.

That part is open.
