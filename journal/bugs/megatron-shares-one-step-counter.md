# All of Megatron's parameters shared one step counter after a load

Megatron's page had this as a caveat.

**How it showed.** Without Transformer Engine and Apex, a resumed job had other losses than an unbroken one.

**Cause.** Megatron's `load_state_dict` gives every parameter the same tensor as its counter, and torch's Adam advances it once for each.

**Fix.** `load` adds a hook to that Adam, which gives each parameter a copy.

**Test.** Every exact resume in `tests/trainers/test_megatron.py`, whose harness no longer has that cure.

**Cost.** None.
