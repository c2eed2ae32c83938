# Guarding overlapped saves

> **Replaced.** Versions, samples and the search for a tensor's owner no longer guard a copy, which [reads only a clone or watched pages](overlap-without-guesses.md).

**Problem.** An overlapped copy runs beside the next forward pass, and that pass changes more than it seems to: batch-norm statistics, and the
extra state of FP8 layers. Buffers were cloned only if the module itself was in the state, and extra state never. With the wrapper of
PyTorch's own tutorial, a save committed both with the next step's values. A job that forgot `wait_before_step` committed weights of two steps. Nothing warned.

## What is cloned

The rule is to clone all that is not a parameter or optimizer state. But a `state_dict()` does not say which is which, and an object may keep
its model anywhere. So tensors are matched by storage with the modules and optimizers in the state. If large ones are left over, the process's
objects are searched for modules and optimizers, once for each set of such names.

What nobody owns is cloned up to 16 MiB, smallest first, and the rest is watched. Cloning it all was not built: a trainer that holds its
weights as bare tensors would need its accelerator's memory twice. The price is that a large loose tensor that changes fails the save, where a clone would have let it commit.

## What is watched

A tensor's version was meant to be enough, and is not.

| Sign | Misses |
|---|---|
| The version | Fused optimizers, and foreach ones on DTensors. Writes through `.data` or NumPy. |
| A hook on every optimizer's step | All writes but an optimizer's. |
| 16 items of each tensor on the host | Changes between those items, and tensors on a device. |

All three are used. `tests/integration/torch/test_torch_overlap.py` changes one item that is not sampled, with each kind of optimizer.

**What the first version missed** (c61c264). NumPy arrays beyond the 16 MiB were neither cloned nor watched, and nor were Shards of any size, so they still
committed with later values. An array has no version, so it is now always cloned. Shards may be a trainer's weights, so large ones are sampled.

## The cost

`benchmarks/overlap.py` saves 1,900 tensors and 300 MiB from one rank. Each cell is the range of three runs, in ms, made side by side on 32 cores
with a load of about 50. A later save is the median of ten.

| `save` blocks for | 3641bd7 | With the guard |
|---|--:|--:|
| With `overlap`, given the module and the optimizer | 31 to 33 | 56 to 67 |
| With `overlap`, given `get_state_dict` | 30 to 40 | 53 to 60 |
| ... the first such save, which searches | 23 to 38 | 148 to 176 |
| Without `overlap`, either way | 57 to 75 | 60 to 77 |

So the guard adds about 13 µs for each tensor, whatever its size, and an overlapped save blocks nearly twice as long as it did. For a state
of such small tensors, `overlap` now gains little. It still hides the copy of a large one, which takes 0.8 s at the real size. The check after the
copy holds the GIL for another 2 to 7 ms. No accelerator was measured.

**Blocking saves had become slower too**, by about 14 ms, though they use no guard. The same change had replaced `tensor.numpy()`, which forbids
resizing a storage for good, and the replacement kept more objects alive for each tensor. Their number made the garbage collector run more often: in one run the walk's
least CPU time rose from 11 to 15 ms, and its mean from 26 to 42. With 7,700 objects again in place of 10,900, and no search for parameters' names among the optimizer's own state, the mean was 23.
