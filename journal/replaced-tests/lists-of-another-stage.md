# A scheduler's lists that may be another stage's

`test_lists_that_may_be_another_stage_s_are_not_fitted_to_another_number_of_groups` in `tests/integration/torch/test_new_splits.py` required a refusal though all groups of all stages had the same settings, which is [the bug](../bugs/resplit-scheduler-is-refused.md).
It now requires the same refusal where the peak rate differs by layer, and another where stages with different peaks merge. The test after it requires the exact rates where the settings are equal.

## The verdict of a second reader

**Yes as it was written, and no now.** The old check was wrong to demand a refusal, but it also failed if that restore gave wrong rates. No test had its layout any more, in which two stages become one rank with one layer. `test_a_stage_that_is_left_with_one_of_its_layers_keeps_that_layer_s_rates` has it again, and demands the exact rates.
