# Equal FP8 states were refused for the addresses in their pickles

**How it showed.** With several ranks, every save of a model with Transformer Engine's layers failed, and said that `_extra_state` differs.

**Cause.** PyTorch names a pickled tensor's storage by its address in memory.

**Fix.** On several ranks, a save calls each such storage "0" (`torch/storage_names.py`). The pickle loads as the same value, and states that really differ still fail the save.
Only the engine's own modules are treated so, since another module may want its very bytes back. A plain `state_dict()` does not say whose its entries are, and still needs `may_differ`.

| Option | Why not |
|---|---|
| Let all extra state differ | A rank's own scales would be lost in silence. |
| Compare a digest of the value, and store one rank's bytes | Addresses can differ in their number of digits, and the ranks' tensors then differ in shape. |

**Test.** `test_equal_states_on_two_ranks_are_saved_and_unequal_ones_are_not`, with a stand-in for the library. It replaces an expected failure, whose assertion it keeps.
