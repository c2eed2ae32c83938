# `cast` and `resize` did not reach an optimizer that was saved by position

**How it showed.** A tester of the clients saved an optimizer's `state_dict()` in bfloat16, and resumed in float32 with `cast=True`. The moments stayed in bfloat16. With `resize` they kept their old shape.

**Cause.** Only the moments of an optimizer that was saved by name were fitted to their parameters.

**Fix.** Those that were saved by position are fitted too, if the model is in the state.

**Test.** `test_cast_and_resize_reach_an_optimizer_that_was_saved_by_position` in `tests/integration/torch/test_torch_by_name.py`.

**Cost.** None.
