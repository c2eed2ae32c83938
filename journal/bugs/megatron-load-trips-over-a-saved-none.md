# A Megatron load raises where `None` was saved and the state has a dict

Found by an independent tester.

**How it showed.** An entry that is not sharded was `None` at the save, and a dict in the state that was given to `load`. That raised `AttributeError`, and with a list `TypeError`. The release returns the saved value.

**Cause.** `_pairs` in `megatron/masters.py` walks the state beside the loaded result, and checks only the types in the state.

**Fix.** It goes into a dict or a list only if the result has one too. A branch with a sharded tensor always has.

**Test.** `tests/trainers/test_megatron_unsharded.py` failed before the fix.
