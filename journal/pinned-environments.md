# Running in the environments that labs pin

**The problem.** An independent tester tried Shardline as a lab would. No save worked on conda's Python, and the bounds `torch>=2.13` and `numpy>=2` shut out most labs and NVIDIA's containers, whose torch is numbered like `2.13.0a0`.
We had [met the first fault before](saves-at-exit.md), and had changed only our tests. Two incompatible releases were also both 0.1.0, so `pip install --upgrade` did nothing.

## Conda's Python

It is built against an old C library. We compared `dir()` of the standard modules with pyenv's. Today's builds lack four names that we used, and its 3.12.1 also lacks `O_PATH` and `MADV_HUGEPAGE`, which the tester's list did not have.

| Option | Verdict |
|---|---|
| Python's name where it exists, and otherwise our own | Not built. The second path would run only where it is tested least. |
| Our C library | Not built. Conda's compilers have the same old headers, and `runtime/` may not import `native/`. |
| The C library through ctypes, for every Python | Chosen. It is `linux.py`, and the linter refuses Python's own names. |

## NumPy

Only `bitwise_count` was missing in 1.26, and every commit to servers failed for it. A table replaces it there alone, since the planner of a large restore calls it once for each partition.

Lowering the bound was not enough. ml_dtypes 0.6 needs NumPy 2, and pip takes the newest ml_dtypes and replaces NumPy for it. A cap among the plain dependencies would hold back JAX's users, so it is in the extras that need torch, for the Pythons that NumPy 1 exists for.
Writing it once, with `shardline[torch]` in the other extras, failed: pip had replaced NumPy before it read that extra.

## Torch

The tester had found that two guarded attributes made 2.6, 2.8 and 2.9 restore exactly, and we guessed that the releases nearer to 2.13 would be the easy ones. That was wrong. The whole suite found these, and the worst were in 2.10.

| Releases | Fault | Cure |
|---|---|---|
| 2.10 | **FSDP over tensor parallelism was saved in the wrong rows, in silence.** A DTensor states the order that it reads from its strided placements, and we applied both. | The order counts only beside plain placements, or if the tensor says that its strides are no order. |
| 2.10 | **So was FSDP over a strided weight.** FSDP does not count strided cuts, and labels its own as a plain one that comes first. | We work out the label as that release does, and believe FSDP's own records. |
| Before 2.12 | **A save after a failed one lost new entries,** since a rank caches its plan before the others have it. | The writer turns that cache off before 2.13. Clearing it after a failure would not do, since no hook tells a writer of one. |
| 2.6 | `async_save` does not copy tensors that are on the host. | [The writer stages.](wrapper-tensors.md) |
| Before 2.12 | FSDP keeps its records under another name, so ambiguous shards would be refused. | Both names are read. |
| Before 2.12 | Importing a chunk of 1.3 GB took 4.0 GB, since `torch.load` reads the bytes even for the meta device. | Our unpickler makes the empty storage itself, and it takes 0.7 GB. |
| Before 2.13 | `export --format dcp` said that DCP cannot hold float32, and `import` failed. The archive's reader has no `get_record_size`. | Python's `zipfile` gives the sizes there. |
| Before 2.10 | An export held batches that it had written, through a cycle in `torch.save`. | A collection after each batch. |
| 2.10 | A failed load said only "metadata is None". | The reader raises from its next hook. |
| Before 2.10 | SWALR could not be saved, since its state has a function. | That entry is left out, as later releases do. |
| Before 2.8 | An overlapped save raised, since nothing counts a storage's users. | The tensor is copied at once. |

All differences are in `torch/insides.py`. It looks for features and not at the number wherever it can, because vendors' builds lie between releases, and because we could not run 2.11, of which we had no CPU build.

FSDP2 of 2.6 cannot run a forward pass on the CPU at all. The tests patch three things in it for that, but a reader of the README would not. So that example takes its loss from the weight itself. A tensor-parallel example also ran everywhere, but labs know FSDP.

## Results

