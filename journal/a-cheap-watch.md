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

## What stays in the call

| Work | Why it cannot move |
|---|---|
| Marking | A write between the call and a later mark would go unseen. To mark before the call would need a promise that the optimizer has finished. |
| Reading `/proc/self/maps`, about 1 ms | An older answer may be of a mapping that has been replaced by a shared one, whose writes leave no sign. `PROCMAP_QUERY` would be quicker, but needs Linux 6.11. |
| Registering | It could last from call to call, but for two ranges it takes microseconds, and a lasting one would lock other Checkpointers out. |
| The walk of the state | The program may change its dicts as soon as the call returns. It is now the largest part. |

**Where overlap would cost more than the copy.** A box under 64 KiB is copied, as before. Above that the watch wins even on small pages, at about 12 ms a GB against 60 to 100 for the copy, so no other threshold was added.
