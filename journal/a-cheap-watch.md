# A cheap watch

**Problem.** [Watching the pages](overlap-without-guesses.md) of 2.44 GB made a snapshot cost the trainer 129 ms, or 559 s a day. The kernel visits each of 600,000 small pages three times: to mark it, to read the mark, and to take it off.
The last two ran in the background, but held the GIL.

**What makes it possible.** A mark on a huge page costs as much as one on a small page. And a write to a marked huge page splits it, and clears only the mark of the one small page that it hits.
So a huge page may hold a tensor, the allocator's header and a gradient, and the answer for each is still exact. Nothing about safety had to change: a box is judged by its own whole small pages, and its two ends are copied at the call.

**Choice.**

1. Boxes that lie within 64 KiB of each other are registered and marked as one range.
2. After the copy, a thread calls `MADV_COLLAPSE` on each aligned 2 MiB within a range that is not huge yet, and that nobody wrote during this watch. The rule has no memory. So pages that a `fork` has split become huge again, and a page with a busy neighbour stays small.
3. All system calls of a step are one call into C, without the GIL.

## What each change gains

Each cell is the median CPU time in ms of six rounds, on a busy machine, for 300 tensors of 8.1 MB from torch's allocator. In the second layout a gradient lies after every third tensor, and is written during the watch.

| | Side by side: mark | ... read and unmark | With gradients between: mark | ... read and unmark | ... the gradients' faults |
|---|--:|--:|--:|--:|--:|
| Before | 40 | 155, with the GIL | 30 | 93, with the GIL | 0 |
| Only in C | 28 | 93 | 37 | 151 | 0 |
| In C, and joined | 28 | 106 | 35 | 142 | 0 |
| In C, and huge pages within each tensor | 13.7 | 40 | 13.6 | 39 | 0 |
| **All three** | **3.2** | **3.5** | **4.5** | **10.8** | **0** |
| All three, and ranges rounded outwards to huge pages | 2.8 | 3.0 | 7.4 | 8.7 | 49,670, in 40 ms |

The first three rows do the same work in the kernel, so their spread is the machine's noise. Joining gains nothing by itself, and huge pages by themselves leave a quarter of each tensor on small ones.
No way made the optimizer fault afterwards, since the marks are taken off before it is let go. To make 2.44 GB huge took 4 to 7 s, in the background.

**Rounding outwards lost.** We expected it to be needed, since an allocator does not align tensors. But it marks up to 2 MiB of each neighbour, and each of those pages then faults once in the backward pass. To leave the ragged ends on small pages costs a twentieth of that.

**Real loops are kinder than the second layout.** A transformer's 192 large tensors under AdamW made two ranges, one of weights and one of moments, since each kind is allocated in one go. Their marks took 0.6 ms.

## In a real loop

`python -m benchmarks.lost_time calls` ran on a quiet machine with 32 cores. Four ranks on two hosts each train a transformer of 2.44 GB with AdamW, in 768 tensors, and a step takes 2 s. Each cell is the slowest rank's mean in ms, with one figure for each run.

| | In the call | Kept off its core afterwards | Page faults | The steps grew by, in all |
|---|--:|--:|--:|--:|
| Mirrored snapshot, 2346c71 | 36, 38, 35 | 70, 80, 76 | none | 859, 811, 939 |
| **Mirrored snapshot, 26fc530e** | **19, 17, 19** | **7, 3, 7** | none | **677, 773, 750** |
| A bare `fork`, whose child copies | 79 | 0 | 810,000 | 1,301 |
| A bare blocking copy on 8 threads a rank | 264 | 7 | none | 213 |
| DCP's blocking stager, with no writing | 514, 543 | 218, 188 | none | 643, 686 |
| DCP's background stager, with no writing | 512, 441 | 434, 523 | none | 753, 737 |

No way waited before the optimizer's step. The last column has a standard error of 30 to 140 ms. The two bare ways walk no state and have no mirror, so they are lower bounds. `fork` lost, since the optimizer and the backward pass then fault on every page.
The parallel copy is bound by the machine's memory, at 37 GB/s. A fourth run of 2346c71, in an earlier attempt whose other runs timed out, gave 36, 75 and 1,071.

**The trainer is now stopped for 24 ms in place of 111, which misses the 10 ms.** The profile is flat, and the watch is no longer its largest part. These are CPU times in ms on a busy machine, just after the optimizer has emptied the caches:

| The walk, with both `state_dict()` | Reading 768 tensors | The stored tree | Planning | `/proc/self/maps` | Marking | The rest of the watch | Small tensors and ends |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 2.8 | 3.1 | 0.9 | 0.5 | 1.5 | 0.8 | 0.7 | 1.2 |

They add up to 11.5. We did not trace the other 7 ms. The call changes threads three times, and the figure is the slowest of four ranks. The next things to try are to read the tensors in native code, and to hand over to another thread only once.

**The wrong guess.** We expected the steps to grow by little more than the time for which the trainer is stopped. They grew by 730 ms, with the trainer on its core and with no faults. The earlier benchmark could not see that, since its loop touched no memory.
The likely cause is the memory's bandwidth, which this trainer is bound by: the local copy alone takes all of it for over 200 ms, and the mirror moves each byte several times more, with both hosts on one machine. No watch can cure that.
A trainer that computes on an accelerator does not use that bandwidth, so the model of a day counts the 24 ms. That is an assumption, and one that computes on the CPU should take snapshots less often.

**Many names.** With torchtitan's 14,400 names and tensors of 64 KiB, `benchmarks/many_names_call.py` gave 38, 38 and 44 ms, against 66, 72 and 63 on 2346c71. The limit is 30. In a profile of 50 ms on a busy machine,
the walk and the reading of tensors took 12 each, the stored tree 4.4, the watch 3.6, and the copies at the call 11, most of which are of the weights in a detached `state_dict()`.

## Asking only for the mappings that matter

This is one rank's call, in ms of CPU time: the median of ten, just after the optimizer's step. It took 11.1 ms in all, of which 1.3 were not on a core.

| The walk, of which `state_dict()` is 0.8 | Reading 768 tensors | Scalars and the stored tree | Planning | `/proc/self/maps` | Marking | The rest of the watch | Small tensors and ends |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 2.1 | 1.8 | 1.0 | 0.6 | 1.6 | 0.8 | 0.6 | 1.0 |

The kernel spelled out 519 mappings, most of them libraries. `PROCMAP_QUERY` now asks only for those around the boxes. Linux before 6.11 still gets the list.
Nothing else stands out. Each of the nine things that are read of a tensor costs 0.1 to 0.35 ms for all of them, and about half of that or less with warm caches. To read them in native code would tie the wheel to one version of torch.

The two commits ran in turn with `calls --ways snapshot --count 8`. Each cell is the slowest of four ranks' mean in ms.

| | In the call | Its CPU time | Waiting for a core | Off its core afterwards | The VM's cores waited for their host (s) |
|---|--:|--:|--:|--:|--:|
| Before (45f4b8e5) | 19.3, 19.8, 31.3 | 14.8, 15.8, 16.0 | 3.4, 3.2, 14.8 | 45, 119, 424 | 95, 145, 449 |
| After (ff50ab08) | 14.2, 27.8, 15.3 | 12.2, 13.3, 11.7 | 4.0, 9.6, 4.2 | 34, 276, 20 | 83, 417, 73 |

The change saves about 3 ms of CPU time. **The VM's host was busy, and the time off the core follows what that took away.** Little of it is a wait for a core within the VM.
In the calmer runs the call lasts 2 to 4.5 ms longer than its CPU time, which fits the four times that it wakes a thread. Those keep signal handlers out of the protocol and the watch.

## What stays in the call

| Work | Why it cannot move |
|---|---|
| Marking | A write between the call and a later mark would go unseen. To mark before the call would need a promise that the optimizer has finished. |
| Asking for the mappings | An older answer may be of a mapping that has been replaced by a shared one, whose writes leave no sign. |
| Registering | It could last from call to call, but for two ranges it takes microseconds, and a lasting one would lock other Checkpointers out. |
| The walk of the state | The program may change its dicts as soon as the call returns. With the reading of the tensors, it is now the largest part. |

**Where overlap would cost more than the copy.** A box under 64 KiB is copied, as before. Above that the watch wins even on small pages, at about 12 ms a GB against 60 to 100 for the copy, so no other threshold was added.
