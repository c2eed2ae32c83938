# Equal FP8 states are refused for the addresses in their pickles

This was the first attempt. The last option below was [built later](equal-fp8-state-fails-every-save.md), and [then completed](equal-fp8-states-differ-in-length.md).

With several ranks, every save of a model with Transformer Engine's layers failed, and said that `_extra_state` differs. PyTorch names a pickled tensor's storage by its address in memory.

| Option | Why not |
|---|---|
| Call each such storage "0" before the save | It works, and 95b07e4e has it. But the checkpoint then has other bytes than any rank has passed, so it was taken back. |
| Let all extra state differ | A rank's own scales would be lost in silence. |
| Compare a digest of the renamed form, and store one rank's bytes | Addresses can differ in their number of digits, and the ranks' tensors then differ in shape. It was not built. |
