# One DDP group's buffer replaced another's, if it was extra state or a DTensor

This was a lead from reading the code of [the first fix](ddp-subgroups-lose-their-buffers.md).

**How it showed.** Two groups saved different buffers under one name, as extra state or as a replicated DTensor. The save committed the first group's.

**Cause.** Such buffers were exempt from the comparison like the others, but got no digest in its place.

**Fix.** Each shard of any such buffer gets a digest. Sparse and quantized ones need none, since no save accepts them.

**Test.** `test_groups_must_also_agree_on_buffers_that_are_extra_state_or_dtensors` in `tests/integration/torch/test_torch_ddp.py`.

**Cost.** A group's first rank reads those buffers once more.
