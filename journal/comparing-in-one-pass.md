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

## In turns

With `compare_in_turns`, each declared tensor has one of 16 turns by its name, and a snapshot's step chooses a turn. The other boxes report that no hash was taken. `save` and `commit` compare all.

The step is scrambled, since with `step % 16` a job that takes a snapshot at every 16th step would never reach the other turns. A golden-ratio product was tried first, and reached only ten turns in 32 such snapshots. A count of the calls would go round exactly, but ranks whose counts had parted would silently compare nothing.

It is off, because the store commits whichever snapshot is newest when a commit is due or the job dies. A worker cannot know that at the call, and the rest of its bytes are gone afterwards. So such a commit may mix replicas that have drifted since their last turn.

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
