# Equal FP8 states on two ranks fail every save

A tester of the clients found this, with the stand-in for Transformer Engine. **It is open.** Megatron's Checkpointer saves one copy, and does not have it.

**How it shows.** The PyTorch Checkpointer says that the ranks' extra state differs, and names it.

**Cause.** The extra state is a pickle, and PyTorch puts each tensor's address into that. So the bytes do differ.

**Why it is open.** To keep one rank's copy unasked would lose scales that really differ, in silence. To compare what the pickles hold would need a fingerprint of another kind, which was not built.

**Way round.** Pass `may_differ=["*._extra_state"]`.

**Test.** `test_equal_states_on_two_ranks_are_saved` in `tests/integration/security/test_extra_state.py` is expected to fail.
