# Megatron's default FP8 recipe was refused

A tester of the clients found this. Commit 9c4015d did not have it.

**How it showed.** The step committed, and its load was refused for `TEDelayedScaling`.

**Cause.** That is Megatron's subclass of Transformer Engine's recipe, and [only that library's own](transformer-engine-unpickles-a-checkpoint.md) were on the list.

**Fix.** It is on the list.

**Test.** `test_megatron_s_own_recipe_comes_back` in `tests/integration/security/test_extra_state.py`, with stand-ins.

**Cost.** None.
