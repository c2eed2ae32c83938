# The places of shards

**Problem.** Four programs committed a checkpoint and got something else back, with no error.

| Program | What was guessed |
|---|---|
| FSDP2 over a fused tensor-parallel weight | Two strided placements spell no order, so we cut in the mesh's. FSDP cuts last, and the rows were permuted. |
| A plain tensor with the attributes of `CheckpointableTensor` | That a plain tensor is whole. For the same reason, we passed over chunk methods on a DTensor's plain local part. |
| DeepSpeed's ZeRO-3 | That an empty parameter has no bytes. |
| FSDP 1's optimizer, with the `may_differ` that our error advised | That equal names on two ranks are copies. |

**Rule.** A tensor that says where it lies is believed. For any other, a rank lists every place that fits the evidence, and refuses unless one is left.

## Strided placements

PyTorch has three meanings for one notation: that of `distribute_tensor`, that of `redistribute`, and FSDP's.

| Option | Result |
|---|---|
| Ask PyTorch for the offset | It gives one box, which is wrong for a fused weight and for some uneven rows. The DCP backend must use it, so it refuses where it differs from ours. |
| Always read it as FSDP does | Wrong for `distribute_tensor`, whose tensors were saved rightly before. |
| Recognise FSDP's own spec object | Not built. Moments and copies get their specs from a cache that goes by equality. |
| Refuse whenever two meanings fit | Refuses the fused weight, which users need. |
| **Narrow the meanings by the local shape, and then by FSDP's records** | Chosen. |

FSDP's records are matched for each dimension, by mesh, length and cuts, so that a factored moment or a transposed copy is placed too.
One case stays beyond any store: a tensor that `distribute_tensor` has cut with exactly the layout of a live FSDP parameter. PyTorch itself pairs the items of those two, and so do we.

The property test runs real `fully_shard` on PyTorch's fake process group, so one process can be any rank of up to 256. It checks 600 layouts against their global indexes.

## ZeRO-3

A detached placeholder has none of DeepSpeed's attributes, and DCP hands us only detached ones. To find their parameters would take a search of the process.
Instead, once DeepSpeed has partitioned any parameter, every floating-point tensor of shape `(0,)` is refused. That also refuses an honest empty buffer in such a process.

## Optimizers that are split

| Option | Result |
|---|---|
| `get_optimizer_state_dict` | It steps a fresh optimizer to make its state, which changes the job, and it gathers at each save. |
| `consolidate_state_dict` | It sends the whole state to one rank. |
| **A stand-in that gives the rank's own part under the model's parameters** | Chosen. FSDP 1's moments become flat ranges of the parameters' shapes, and a rank of `ZeroRedundancyOptimizer` is like a pipeline stage. |

The DCP backend sees only the `state_dict()`, after DCP has chosen one rank's tensors. So each rank's plan carries a digest of its moments, and the save is refused if two differ.
