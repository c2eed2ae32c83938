# Under activation checkpointing, another module's pickle was taken for Transformer Engine's

A tester of the fixes found this.

**How it showed.** With Transformer Engine imported, a save was refused for the extra state of a wrapped module that is not the engine's.

**Cause.** The list of such modules named their wrappers, and a `state_dict()` does not.

**Fix.** The list leaves out the wrappers of activation checkpointing and FSDP 1.

**Test.** `test_so_does_one_under_activation_checkpointing` in `tests/integration/security/test_extra_state.py`.

**Cost.** There is none.
