# An optimizer in a PerRank got its float32 state back in bfloat16

**How it showed.** A tester of the clients saved `PerRank(optimizer)` with float32 master weights for bfloat16 parameters. They came back rounded.

**Cause.** An object within `PerRank` or `Keyed` got a plain `load_state_dict`, which casts an optimizer's state to its parameters' dtype.

**Fix.** It is loaded like any other object, which undoes that cast.

**Test.** `test_an_optimizer_in_a_per_rank_keeps_the_dtype_of_its_state` in `tests/integration/torch/test_torch_by_name.py`.

**A regression.** A tester of the fix found that the optimizer could not step after a restore with `cast=True` into another dtype. With `cast`, torch's own conversion now stays. `test_cast_reaches_an_optimizer_in_a_per_rank` shows it.

**Cost.** With `cast`, all such state takes its parameter's dtype, master weights too.
