# Comparing replicas in one pass

**Problem.** To compare replicas in full cost 0.26 s for each GB on a rank, and made an HSDP snapshot stall 420 ms where it had stalled 171. A rank copied its part, then hashed all that it held, then a sample, and then other ranks' parts for the *balances* of [the earlier design](bugs/replicas-saved-as-a-blend.md). With four replicas it read 1.5 times what it held, with a chained hash that no accelerator could compute.

**Choice.** The hash is a sum over a box's bytes, each weighted by keys of its position. So the hashes of any parts add up to that of the box.

1. The worker copies its own part and hashes only the rest. It reads each byte once.
2. The agent hashes the staged part after the stall, as it already did for undeclared copies, and adds the two.
3. The leader compares one number of 64 bits for each box and rank.

What a rank writes is then what it has hashed. If all numbers are equal, the stored box is the one that every rank passed. A part that is damaged on its way from a device fails the save too.
That leaves nothing for samples, checked parts or balances to find, so they are gone. The padding of items became one subtraction.

## The hash

| Option | Why not |
|---|---|
| The chained hash of eight lanes | Its parts do not add up, and a GPU cannot split it. |
| CRC-64 | It gained 1.05 times, within the noise. A GPU has no carry-less product. |
| A sum of SplitMix64 over words and positions | It needs two products of 64 bits for each word, which AVX2 and NEON lack. And a cut within a word, as in a bfloat16 matrix with odd rows, splits that word's term. |
| One round of that mixer | It missed 81 of 500 pairs of flipped signs. |
| A sum of 64-bit words times odd keys | Any two flipped top bits cancel. Only reasoned about. |
| **A sum of 32-bit words times 32-bit keys, widened, and times a key for each 4 KiB** | It is linear in each byte, so any cut adds up, and it takes one product for each word. |

It missed none of 500 changes of each kind in `tests/unit/test_hashing.py`: a bit, two signs, two signs a block apart, swapped words and swapped blocks, for items of 2, 4 and 8 bytes. The keys are fixed, so it guards against accidents only.

These are GB/s of one core of a busy Xeon, on small pages:

| Kernel | From memory | From the cache |
|---|--:|--:|
| Plain C, which GCC vectorizes by widening the words | 5.0 | 12.5 |
| AVX2, with even and odd words multiplied in place | 6.7 | 25 |
| ... on four blocks side by side, or on eight | 10.2, 10.1 | 32 |
| ... on one block, with a prefetch 2 KiB ahead into the first cache | 10.2 | 25 |
| **... with a prefetch 8 KiB ahead into the second** | **12.0** | 28 |
| ... on two or four blocks, with that prefetch | 12.7, 12.1 | 26, 32 |

The wrong guess was that arithmetic mattered. The prefetch gained more than the instructions did, and the same line took the streaming copy from 7.4 to 8.8 GB/s. On aarch64 the plain loop runs, and was neither built nor timed.

To hash the own part while it is copied was not built. It would spare the agent a pass that nobody waits for, lengthen the stall, and no longer cover the arena.

## The result

`python -m benchmarks.ratios --parts floors,dcp,stalls,turns` ran once for each state and commit, in turn, on a quiet EPYC with 32 cores. These are the slowest rank's ms: the median of three to five tries, and the worst. Before is 2eaae7c3, and after is ae43c670. The changes were not timed one by one there. At ae43c670 a save under DDP also staged only parts, which [was taken back](declaring-ddp-s-replicas.md).

| | HSDP, 4x4: before | after | DDP, 8 ranks: before | after | FSDP, 16 ranks: before | after |
|---|--:|--:|--:|--:|--:|--:|
| DCP's stall | 474 (531) | 585 (587) | 552 (670) | 712 (717) | 164 (185) | 178 (185) |
| One read of what a rank holds | 204 (243) | 226 (252) | 315 (409) | 368 (389) | 66 (75) | 62 (67) |
| A snapshot's stall | 394 (403) | **243** (275) | 386 (449) | **280** (386) | 91 (116) | 90 (110) |
| ... in turns | | **93** (112) | | **61** (77) | | |
| The call with `overlap` | 25 (88) | 26 (108) | 62 (65) | 34 (51) | 23 (30) | 25 (29) |
| A commit | 1,421 (1,459) | 1,302 (1,462) | 1,418 (1,643) | **997** (1,042) | 5,175 (6,637) | 1,519 (1,695) |
| Plain writes | 792 (905) | 813 (906) | 386 (398) | 397 (429) | 874 (1,051) | 928 (953) |

DCP was slower in the later run of each pair. Against its earlier figures, the stall's lead would be 1.95 under HSDP and 1.97 under DDP, and not 2.4 and 2.5. The stall is at the memory's limit, so the prefetch in the copy gains nothing once 16 ranks copy at once.
The disk slowed down during the FSDP runs, so their commits say little. The best of ours took 1,104.

**The call with `overlap` grows with the bytes mostly in its first tries.** Under HSDP the calls took 57, 108, 78, 19, 26 and 23 ms, and under DDP 64, 51, 49, 34, 11 and 11. The first three or four meet small pages, or the thread that makes them huge. After that, 1 GB on a rank costs what 0.25 GB does. Nothing was changed there.

**It still misses its target.** One rank alone takes 5.4 ms for the FSDP state: 1.0 to walk it, 0.5 to plan, 1.4 for the watch, and 1.8 to copy the 16 MiB of tensors that no module or optimizer claims. Sixteen ranks take 25. We suspect that the first ranks' copies take the memory's bandwidth from the others' calls, but did not show it. To delay the copy would be a timer that only moves the cost.

**A DDP commit cannot reach 70% of plain writes while every rank reads its whole copy first.** The stall of 274 ms and plain writes of 397 allow 59%. It reaches 40%, and we did not trace the other 330 ms. The agent's hash of the staged parts is among them, since it comes before the upload.

## In turns

With `compare_in_turns`, each declared tensor has one of 16 turns by its name, and a snapshot's step chooses a turn. The other boxes report that no hash was taken. `save` and `commit` compare all.

The step is scrambled, since with `step % 16` a job that takes a snapshot at every 16th step would never reach the other turns. A golden-ratio product was tried first, and reached only ten turns in 32 such snapshots. A count of the calls would go round exactly, but ranks whose counts had parted would silently compare nothing.

It is off, because the store commits whichever snapshot is newest when a commit is due or the job dies. A worker cannot know that at the call, and the rest of its bytes are gone afterwards. So such a commit may mix replicas that have drifted since their last turn.

## A day

This is one run of `lost_time replicas --ranks 4 --replica-gb 2.5` on four cores of a **busy** Xeon. A GB of replicas stalled a rank for 108 ms, or 8.4 in turns, and added 0.9 ms to the call with `overlap`. The path for devices added 18.9 ms to a step, with CPU tensors standing in for 800 on a device.
The 40 s for failures and the host's call of 22 ms are the recorded ones. The device's 4,000 GB/s are assumed.

| The first target, with 26 GB of replicas on a rank | Seconds lost a day |
|---|--:|
| On an accelerator | 155 |
| On an accelerator, in turns | 129 |
| In the host's memory | 237 |
| ... without `overlap` | 13,370 |
| ... without `overlap`, in turns | 2,128 |

On an accelerator the host's share of the call decides it. It would have to be 6.2 ms for 100 s, and 7.7 ms for 80 s in turns.

## Naming the rank

The leader groups the holders of each box that differs by their fingerprints. If each such box has a majority, the error names the other ranks and their hosts, and does not suggest `may_differ`. Two replicas have no majority.

## The figures of a commit

A state of only float8 paid 7 to 10% of a commit for [its figures](the-last-sound-step.md). These are ms of CPU to encode a GB from memory, the least of seven tries on a busy Xeon. Without figures it takes 160 to 170.

| | float8 | float16 | bfloat16 | float32 |
|---|--:|--:|--:|--:|
| Before | 421 | 285 | 235 | 202 |
| Narrow formats shifted into float16, which the processor converts | 378 | 232 | 231 | 203 |
| **And measured from the source before the copy, with the prefetch** | **295** | **199** | **209** | **181** |

To measure from the source had lost before. With the prefetch, the arithmetic hides the wait for memory, and the copy then reads from the cache.
In one run of `benchmarks.speed.figures` with 500 MB on that busy machine, float8 then paid 2.9% of a commit to a disk. Single commits varied by a fifth, so that does not yet prove the limit of 5%.
