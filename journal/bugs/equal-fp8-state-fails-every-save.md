# Equal FP8 states on two ranks failed every save

An independent tester found this.

**How it showed.** With the stand-in for Transformer Engine, the PyTorch Checkpointer said that the ranks' extra state differs.

**Cause.** The extra state is a pickle, and PyTorch puts each tensor's address into that. So the bytes do differ.

**Fix.** The ranks compare a digest of the pickle without those addresses, and one rank's bytes are saved as they are. Scales that really differ still fail the save.

**Not built.** To write the same addresses into all pickles would mend that too, but the restore would then give other bytes than were saved.

**Test.** `test_equal_states_on_two_ranks_are_saved` in `tests/integration/security/test_extra_state.py`.

**Cost.** Each such layer has one more entry of 32 bytes. Pickles of different lengths needed [a second fix](equal-fp8-states-differ-in-length.md).
