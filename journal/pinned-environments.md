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
| 2.8, 2.9 | **An uneven strided shard from `distribute_tensor` could be misplaced.** These cut all its pieces in one go. | We ask torch once how it cuts five rows. |
| Before 2.12 | **A save after a failed one lost new entries,** since a rank caches its plan before the others have it. | The writer turns that cache off before 2.13. Clearing it after a failure would not do, since no hook tells a writer of one. |
| 2.6 | `async_save` does not copy tensors that are on the host. | [The writer stages.](wrapper-tensors.md) |
| Before 2.12 | FSDP keeps its records under another name, so ambiguous shards would be refused. | Both names are read. |
| Before 2.12 | Importing a chunk of 1.3 GB took 4.0 GB, since `torch.load` reads the bytes even for the meta device. | Our unpickler makes the empty storage itself, and it takes 0.7 GB. |
| Before 2.13 | `export --format dcp` said that DCP cannot hold float32, and `import` failed. The archive's reader has no `get_record_size`. | Python's `zipfile` gives the sizes there. |
| Before 2.10 | An export held batches that it had written, through a cycle in `torch.save`. | A collection after each batch. |
| 2.9, 2.10 | A failed load said only "metadata is None". | The reader raises from its next hook. |
| Before 2.10 | SWALR could not be saved, since its state has a function. | That entry is left out, as later releases do. |
| Before 2.8 | An overlapped save raised, since nothing counts a storage's users. | The tensor is copied at once. |

All differences are in `torch/insides.py`. It looks for features and not at the number wherever it can, because vendors' builds lie between releases, and because we could not run 2.11, of which we had no CPU build.

FSDP2 of 2.6 cannot run a forward pass on the CPU at all. The tests patch three things in it for that, but a reader of the README would not. So that example takes its loss from the weight itself. A tensor-parallel example also ran everywhere, but labs know FSDP.

## Results

These ran on the CPU with conda-forge's builds. *All* is every test that imports torch, apart from the trainers', and *most* leaves out those under torchrun and outside `tests/integration/torch`, except for imports and exports.
Other work went on meanwhile, so the runs are of different commits. *Unrelated* failures came from that work, or from gloo's start.

| Torch | Python, NumPy | Tests | Passed | Failed | The failures |
|---|---|---|---|---|---|
| 2.6.0 | 3.11, 1.26 | All, at first | 863 | 79 | Most used something that this torch lacks. |
| | | Most, at last | 596 | 2 | Unrelated |
| 2.7.1 | 3.12, 1.26 | Most | 596 | 5 | Two are unrelated. Three still fail, since its gloo cannot average HSDP's gradients. |
| 2.8.0 | 3.12, 2.5 | All | 1,008 | 13 | Three are unrelated. The others led to the cure of uneven strided shards, or are faults of its `full_tensor` and its gloo. They were repeated only in part. |
| 2.9.1 | 3.12, 2.5 | Most | 607 | 5 | Two are unrelated. Three were wrappers in `async_save`, which are cured. |
| 2.10.0 | 3.12, 2.5 | All, at first | 964 | 16 | Among them the misplaced rows. |
| | | Most, at last | 612 | 2 | Unrelated |
| 2.11 | | Not run | | | |
| 2.12.1 | 3.11, 2.4 | All | 1,019 | 3 | Unrelated |
| 2.14.1 | 3.13, 2 | `make test-pythons` | 114 | 0 | |

The unit tests and the round trips also pass under NumPy 1.26 with `NPY_PROMOTION_STATE=weak_and_warn`, which found no sum in our code whose type differs between NumPy 1 and 2.
