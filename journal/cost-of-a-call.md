# The cost of one overlapped call

> **Replaced in part.** The guard of clones and samples has given way to [watched pages](overlap-without-guesses.md). The boxes are still kept.

**Problem.** A job that takes a snapshot after every step pays for the call 4,320 times a day, and each step waits for the slowest rank.
`benchmarks/snapshot_cost.py` showed two costs for 294 FSDP2 tensors and 98 step counters. The call took 20 ms of CPU. And 3 calls in 300 set off a full
garbage collection of 300 ms, which among 2,048 ranks would hit nearly every step. With 1,900 tensors it was 19 calls in 100.

Both had one cause. Each call built a Shard, a NumPy view, a box and a watch record for every tensor. With 800 tensors, a save in flight held 4,828 new
objects that the collector tracks, or 7,233 on the path for devices. Objects that outlast two young collections count as old, and enough of those start a full one.

## The options

Each row is 300 calls on one rank. The three rows of a path ran side by side, on 32 cores with a load of 65 to 90, so only CPU times can be compared.
The other threads' time includes moving the bytes, which needs no GIL. The two options that lost were rough trial patches, and were never committed.

| Path | Design | CPU in the call, mean and worst (ms) | Other threads (ms) | Full collections added |
|---|---|--:|--:|--:|
| Host | As it was | 19.4, 323 | 5.9 | 3 |
| Host | Turn the collector off during the call | 16.1, 22 | 5.4 | 0 |
| Host | **Keep boxes, and read addresses anew** | 6.7, 9 | 2.9 | 0 |
| By torch, as for a device | As it was | 33.6, 370 | 8.9 | 9 |
| By torch | Keep each tensor's Shards | 14.9, 326 | 8.3 | 1 |
| By torch | **Keep boxes, and read addresses anew** | 8.3, 12 | 7.1 | 0 |

Turning the collector off removes the pauses but not the work, and it changes a setting that belongs to the program. Keeping the Shards keeps the tensors'
memory alive until the next call. A trainer that offloads or replaces a tensor would then run out of device memory, so that design needs an option, and two ways to save.

With 1,900 tensors the chosen design added no full collection in 300 calls. The call took 32 ms of CPU, where it had taken 160 ms.
**The target of 10 ms for the slowest of 16 ranks was not measured here**, since the machine had no spare cores.

## What is kept, and why it cannot be stale

`torch/locator.py` keeps a box for each name, beside a signature of everything that the box depends on: mesh, placements, global shape, dtype, local shape,
strides, the conjugate and negative bits, and the storage's size. Every call walks the state, compares each signature, reads each address and packs each plain value anew.
A tensor whose signature differs goes through the code that builds Shards, with all of its checks. So does, at every call, a subclass or a tensor of which the rank holds several boxes.
`tests/integration/torch/test_torch_kept.py` changes one thing at a time. We took the mesh, the placements, the global shape and each local part out of the signature in turn, and a test failed each time.

For a tensor on a device, a view is kept too, but on a storage that does not own the memory. The signature then also has the real storage and the address, and the call holds that storage until the copy ends.
So nothing is kept alive between calls, and `save` and `snapshot` share one way. A weak reference to the tensor would not have done: `torch.utils.swap_tensors` refuses a tensor that has one.

The guard clones and samples all tensors on the host with one native copy each (`worker/taking.py`). Which tensors to clone is decided anew at every call, mostly by identity, so that no old answer can leave a buffer unguarded.

## Wrong guesses

- Keeping the boxes was meant to be most of the gain. The first version still took 12 ms, of which the guard had the largest share, since it looked up every tensor's storage several times.
- The first version made the views of device memory on the copy thread, with three calls into torch for each tensor. The fetch took 9.2 ms of CPU and gave up the processor 57 times, mostly for the GIL. With kept views it took 4.0 ms.
- A loop of calls with nothing between them took 4.2 ms, and the same call between training steps took 8.2 ms, probably because the caches are cold. So the benchmark trains between its calls.

## A second try at the limit of 10 ms, which missed it too

Commit 0673f02 compares all signatures in one pass and keeps the tables of the native copies.
On one rank of a loaded machine, the call's CPU time fell from 5.7 to 4.8 ms in one run of each. We had expected 3.5 ms. On 16 ranks no gain has been shown:

| Code | Steps | Lost on the slowest rank (ms) | CPU in the call (ms) | Lost with no calls (ms) |
|---|--:|--:|--:|--:|
| Before | 300 | 14.8 | 6.9 | 0.4 |
| After | 150 | 14.3 | 6.6 | 0.3 |
| After, on a virtual machine whose host was busy | 300 | 20.5 | 7.3 | 4.7 |

No run added a full collection. Our wrong guess was that Python's work and the GIL were all that was left. A trial script of 40 steps split the slowest rank's 15.7 ms with the kernel's
`schedstat`: 5.7 ms of CPU in the call, 1.5 ms of waiting in the call, 2.2 ms asleep after it, and **6.3 ms ready to run but waiting for a core**. The mean over all ranks was 9.6 ms.
The slowest lost 13.7 ms with the library's threads under `SCHED_BATCH`, 13.9 ms without the hop to another thread, and 14.2 ms with those threads also kept off the trainer's core.
We kept none of these, since they ran once each and in that order. Pinning each trainer to a core of its own removed the wait for a core, but that trial ran on the busy host and gave 19.3 ms. It should be repeated.

In that commit the clones also went into memory that an earlier call used, once no copy holds it any more. For 16 MiB of clones, with the allocator made to give freed pages back between calls,
the walk and the guard took 0.8 to 0.9 ms of CPU and under one page fault, against 2.6 to 2.7 ms and 519 faults. The 50 ms of [the lost-time benchmark](lost-time.md) was not measured again.

**The commit was removed again.** It added 130 lines to the code that decides which bytes are saved, and showed no gain on 16 ranks. Using the clones' memory again helps only tensors that have no owner and are in host memory,
since a device's allocator already does that. The next try should begin with the wait for a core, which is the largest item.

[A state with 14,400 names](a-call-with-many-names.md) later brought parts of that commit back, and the guard now keeps its verdict on what to clone.
