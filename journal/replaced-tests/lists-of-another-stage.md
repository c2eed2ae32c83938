# A scheduler's lists that may be another stage's

`test_lists_that_may_be_another_stage_s_are_not_fitted_to_another_number_of_groups` in `tests/integration/torch/test_new_splits.py` required a refusal though all groups of all stages had the same settings, which is [the bug](../bugs/resplit-scheduler-is-refused.md).
It now requires the same refusal where the peak rate differs by layer, and another where stages with different peaks merge. The test after it requires the exact rates where the settings are equal.
