# A name stayed exempt from comparison after it had stopped naming a buffer of DDP

A reader of the fix for [moved shards](moved-shards-keep-their-old-offsets.md) found this.

**How it showed.** A job saved a model under DDP, and then a copy without DDP under the same names. The copy's statistics differed between ranks, and the save committed one rank's.

**Cause.** The names of the buffers that DDP broadcasts were kept for as long as the state's names and the wrappers stayed the same.

**Fix.** Each save finds the names anew. A first form only checked the kept ones, and an independent tester showed that it missed a name which had become a buffer's.

**Test.** `test_a_name_that_no_longer_stands_for_a_broadcast_buffer_is_compared` in `tests/integration/torch/test_torch_ddp.py`.

**Cost.** Under DDP, each save lists the wrappers' buffers. If there are any, it also looks up the memory of each tensor in the state.
