# One kept clone, and a hash on the device

**None of this has run on a GPU.** Tests run it on a stand-in for CUDA, and run the kernel in Triton's interpreter. The kernel also compiles for Hopper, to 2,344 instructions and 128 registers with no spills.

## The problem

An overlapped save made a new clone of all that a rank holds with `torch.cat`, and the copy thread then made two views for each tensor. That added 24 ms to a launch-bound step with 800 tensors, and 90 ms with 3,400. The freed clone counted in the peak, so a job needed room for two.
With 64 replicas a rank stored 1/64 of its bytes, but cloned, fetched and hashed all of them, at 0.11 s or more for each GB.

## What we have

- **The clone has only the parts that the rank writes,** in the arena's order. It leaves out the host's boxes, since an offloaded optimizer would otherwise take room on the device. So it crosses in stretches of 64 MiB wherever the arena has no host box in between.
- **It is kept with its views,** and one `_foreach_copy_` fills it. The views are of integers, since a kernel may pass bfloat16 through float32. The lists of sources are kept only for views that own no memory.
- **It is dropped** when the peak leaves less than 5% free, or when a save has overrun its limit, since the device may then have yet to fill it.
- **The wait has moved** from the optimizer's step to the next call, which must not fill the clone while the last copy reads it. A signal handler's call cannot wait, and takes a second clone or none.
- **One Triton kernel hashes what is not staged.** The agent adds the hash of the staged bytes, so a wrong kernel or a bad transfer fails a save and spoils none. At its first use on a device the kernel must agree with the host on six ranges, which begin and end within words and blocks. Otherwise the host hashes, as it does for tensors that are not contiguous.
- **A tensor in a plain value** is queued into page-locked memory. The call packs the value to learn its size, and the copy thread packs it again. A tensor that is a dict's key or in a set still makes the call wait.

## The figures

`benchmarks/speed/device_calls.py` sends CPU tensors through this path. These are three alternating runs of 11 snapshots on 32 idle cores, in ms. **The goals of 8 and 20 added are missed.**

| Tensors | | Added to a step | CPU in the call | CPU on other threads |
|--:|---|---|---|---|
| 800 | Before | 27.2, 25.6, 22.2 | 6.3, 6.2, 6.0 | 13.2, 8.9, 9.2 |
| 800 | After | 16.9, 8.7, 9.7 | 6.6, 4.7, 5.3 | 3.1, 2.2, 3.0 |
| 3,400 | Before | 129, 116, 74 | 26.0, 25.2, 22.7 | 42, 31, 28 |
| 3,400 | After | 21.9, 24.5, 26.1 | 17.6, 17.3, 17.8 | 2.8, 3.9, 3.3 |

About half of what is left is `Locator._read`, which asks each tensor eleven questions. Keeping the lists of sources saved about 3 ms of 27 with 3,400 tensors, by the profile of a busy machine.

## What else was weighed

| Option | Why not |
|---|---|
| The hash in plain torch | It takes about six operators for each tensor, and by arithmetic moves 25 times the bytes. Not built. |
| `torch._int_mm`, since the hash is linear | One operator for each range, and only for aligned ranges. Not built. |
| A mask of bytes on every word in the kernel | An H200 has about 13 integer operations for each word that it reads, by arithmetic, and the masks would take 8. Eight lanes take the edges in their place. |
| A Triton kernel for the clone too | An earlier prototype had one. Every job would then need Triton, to save 1 µs a tensor. |
| Storing a plain value's tensor under a name of its own | It changes the format, and a `PerRank` tensor may have any shape on each rank. |

**The price.** Between saves the clone used to go back to torch's cache. Now a later phase that needs more than any before it, such as a longer evaluation, cannot have that memory until the next call has seen the new peak.

## Restores

**A device takes loans.** The worker checks lent blocks into 32 MiB of its own, which is page-locked as the agent's window is. It declines if less than 2 GiB is free, since all ranks of a host take such a window. The reading and the transfer still take turns.

**From memory, that has yet to show a clear gain.** These are ms for 410 MB a rank on three busy cores, with the writes to the device left out. Each is one median of three.

| | One rank | Three ranks |
|---|---|---|
| No loans | 287, 428, 347 | 474, 481 |
| Loans, with each block read aside and then copied to the window | 359 | 484 |
| Loans, with each block read and checked in the window, as now | 401, 484 | 422 |

On 32 idle cores one rank took 304, 324 and 306 with no loans, and 350, 365 and 379 with them. A trial with eight ranks was cut off by its time limit, so the case that matters most is not measured.
With the CPU standing in for the device's copy, `device_restore.py` fell from 1.8 to 1.3 GB/s with the first kind of loan, since the agent no longer works beside a lone worker. The agent's CPU time halves, which should count where eight ranks share it. Loans also bring a device the direct reads from a folder, which were not timed.

**The arena is touched after the restore has returned.** [It was once touched beside the restore](buffers-and-free-memory.md), which got jobs killed, since arrays with no pages looked free. It still begins only when they are filled. The first save finishes the work before its `stall_limit` counts, or a large state that is saved at once would fail where it used to wait.
The pages are locked by that save too. A program often captures a CUDA graph just after its restore, and a lock on another thread could spoil that.
