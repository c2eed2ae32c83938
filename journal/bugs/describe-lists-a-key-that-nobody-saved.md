# `describe` listed a key that nobody had saved

A tester of the fixes found this, as `describe_lists_a_key_that_nobody_saved`. Commit cc5024c did not have it.

**How it showed.** A program saved `Keyed("0.tar", ...)`, and made its list of keys from `describe().values`. It got one more key.

**Cause.** A save puts a mark beside keys that look like positions, for the JAX adapter.

**Fix.** `describe` leaves the mark out.

**Test.** `tests/integration/torch/test_torch_resuming.py::test_keys_that_look_like_positions_are_saved_with_a_mark`. It used to see the mark through `describe`. It now makes the same assertion through `pin`, and also checks that `describe` has only the program's keys.

**Cost.** None.
