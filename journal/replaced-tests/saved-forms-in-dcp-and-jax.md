# Two checks asserted another form than the saved one

- `test_one_process_loads_another_dtype_a_part_or_everything` expected a saved list of dicts to come back as a dict with the key `"0"`. That was [the bug](../bugs/dcp-load-without-a-template-has-other-keys.md). It now expects the list.
- `test_like_may_come_from_eval_shape` expected a strong array to come back weak if `like` was. That was [the bug](../bugs/jax-strong-array-comes-back-weak.md). It now expects it strong, and makes its old check, unchanged, on a saved NumPy array.

## The verdict of a second reader

Both now demand the form that was saved, and keep their checks of the values. No broken promise passes them that failed before.
