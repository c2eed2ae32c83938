# A name stayed exempt from comparison after it had stopped naming a buffer of DDP

A reader of the fix for [moved shards](moved-shards-keep-their-old-offsets.md) found this.

**How it showed.** A job saved a model under DDP, and then a copy without DDP under the same names. The copy's statistics differed between ranks, and the save committed one rank's.

**Cause.** The names of the buffers that DDP broadcasts were kept for as long as the state's names and the wrappers stayed the same.

**Fix.** Each save checks that those names still stand for such buffers.

**Test.** `test_a_name_that_no_longer_stands_for_a_broadcast_buffer_is_compared` in `tests/integration/torch/test_torch_ddp.py`.

**Cost.** A save of a state that has such buffers lists the wrappers' buffers and parameters.
