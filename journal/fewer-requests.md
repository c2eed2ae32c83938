# Fewer requests for the same memory

> **Replaced in part.** A restore in pairs now has [eight reads under way](following-the-waits.md) and not five, and cells [arrive in place](encrypted-by-default.md#what-a-byte-costs).

**Problem.** A cold restore from nodes had about DCP's speed from a local folder, and should have 1.5 times that. [Its timeline](where-a-restore-waits.md) had blamed the bytes that a host has under way, since larger extents gained a fifth. But those tripled the agent's memory.

The trials restore the layout of `benchmarks/peers.py` in NumPy, 4.26 GB from 16 ranks to 12 on two hosts, and compare every byte. Each of four sittings had another machine with 32 cores. The scripts are in `trial/` of 028ff606.

## The earlier cause was wrong

With 8, 16 and 24 extents under way, the restore took 2.48 and 2.41, 2.41 and 2.25, and 2.62 and 2.33 s, on a busy host. **So more bytes under way gain nothing. Larger extents had gained by being fewer.**

The larger host's event loop is on its core for 1.2 of the 2.2 s in which it fetches, and must share the GIL with some thirty pumps. An extent costs it 6 ms, for four requests and for telling the workers.
Of its samples on four cores, 60% are in the interpreter, 12% in `recv` and 6% in waking threads, and the interpreter's are spread over all the steps of a call.

## What each change gains

The ways took turns in the same workers. The CPU and the peak memory are those of the larger host's agent.

| | Restores (s) | The loop's CPU (s) | Memory (MiB) |
|---|---|--:|--:|
| Before: 16 MiB, 8 fetches and 12 slots | 2.34, 2.33, 2.50 | 1.2 | 660 |
| 32 MiB, 4 fetches and 6 slots | 2.18, 2.20, 2.23 | 0.87 | 570 |
| **32 MiB, 5 fetches and 5 slots** | 2.10, 1.97, 2.16 | 0.88 | 570 |
| 32 MiB, 8 fetches and 12 slots | 1.87, 1.88, 1.97 | 0.87 | 910 |
| 16 MiB, with cheaper requests | 2.11, 2.25, 2.33 | 1.1 | 660 |
| ... and uvloop | 2.07, 2.08, 2.27 | 1.0 | 660 |
| 32 MiB, 4 fetches and 6 slots, with cheaper requests | 1.99, 2.08, 2.11 | 0.78 | 590 |
| 32 MiB, 8 fetches, cheaper requests, uvloop, and no arena cleared meanwhile | 1.81, 1.95, 1.86 | 0.79 | 900 |

"Cheaper requests" are three changes. A thread reports to the loop through one `eventfd`, with no `concurrent.futures` and no `shield`. A payload's tag is one call, which spares only 6 µs. And the agent imports `numpy.ma` as it starts, which only moves 0.03 s from planning into joining.

## What was built

A host joins its fetches from nodes **in pairs,** and then has five under way (`plan/restore/pairs.py`). It does so only if most of its bytes come that way. A fetch from a peer, a folder or a bucket is not several calls on the loop, and needs its eight streams.
So this is for hosts that want about 0.3 to 3.4 GB. Larger ones fetch whole sections anyway.

| A first version, in seconds; the first two rows had a busy host | Single | In pairs |
|---|---|---|
| 4.26 GB on 12 ranks | 2.37, 2.28, 2.25 | 2.00, 1.87, 1.97 |
| ... on 24 | 2.49, 2.40 | 2.13, 2.16 |
| 1.06 GB on 12 ranks | 1.36, 1.37, 1.35 | 1.04, 1.04, 1.01 |
| ... on 24 | 1.06, 1.05, 0.96 | 1.03, 0.96, 0.94 |
| 2 GiB, fully sharded, over nodes' links of 800 Mbit/s | 4.03, 4.36, 4.17 | 4.58, 4.17, 4.29 |
| ... with a node ten times slower | 5.18, 5.21, 5.67 | 5.94, 5.44, 5.38 |
| ... with a node paused | 6.04, 5.95, 5.18 | 5.24, 6.02, 5.57 |

On the capped links the ranges overlap. Pairs may cost 4% there, and spare the agents a fifth of their CPU.

That first version took 8 to 18% more memory with 4.26 GB. An owner's reads for its peers kept all eight buffers in use, and each came to hold a pair. So those reads now count among the five. **As it is now, the change gains 6 to 10%** for about the same memory:

| | Single (s) | In pairs (s) | Memory: single / in pairs (MiB) |
|---|---|---|---|
| 4.26 GB on 12 ranks | 2.11, 2.18, 2.27 | 2.03, 1.94, 1.94 | 636 to 642 / 616 to 617 |
| ... on 24 | 2.19, 2.04, 2.06 | 2.00, 1.99, 1.91 | 541 to 547 / 543 to 574 |

## What failed

| With pairs | Restores (s) | Why it was dropped |
|---|---|---|
| Nothing more | 2.00, 1.87, 1.97 | |
| The `eventfd` alone | 1.84, 1.96, 1.92 | It spares the loop a tenth, but the gain is within the noise, and it changes how every server cancels. |
| A node gives the disk all ranges of a request at once (`io_submit`) | 1.96, 1.94, 1.88 | The disk is busy for 1.2 s in place of 1.5, and the restore gains nothing. |
| A node reads through gaps of 512 KiB | 1.97, 1.98, 1.90 | The same, and it reads 8% more. |

**Overlapping an extent's stages was not built,** since it would only put more bytes under way for the same memory. In the first table, twice the extents' memory gives 1.88 s in place of 2.10.
Receiving cells straight into the window would spare the decoder's copy and the buffers. But the tag would then take a call of the library for each 16 KiB.
Taking a slot only to decode into it can deadlock. Fetches that wait for an owner would hold all slots, while the owner's reads wait for the buffers.

## What is left

The target is about 1.35 s. The disk alone takes 0.9 s, and 1.2 s beside our work. The first copy comes at 0.26 s, of which 0.04 s are the workers' requests, 0.07 s planning, 0.03 s the first slots' pages, and the rest new connections and one extent's way.
So even a disk that never rested would give about 1.4 s. A request to a node takes a median of 45 ms, of which 23 are at the disk. DCP reads the same disk from twelve processes, with no TCP, tags or checksums.

## Why plain writes are faster than a commit

**Appends that end within a page are not the cause.** With 4+2 a section's records are exactly 2,050 pages, so only a fragment's last append does that. Nor does it cost anything. These are plain direct writes of 6 GB by 48 threads, with fsync:

| | GB/s |
|---|--:|
| Appends of 8 MiB, three times | 3.64, 3.96, 3.39 |
| ... and two pages, as ours are | 3.58 |
| ... and 1,000 bytes | 3.85 |
| By four threads | 3.65 |
| Beside four processes that copy memory / that stream over loopback / that only spin | 3.10 / 3.47 / 3.25 |

We then read the disk's counters every tenth of a second, during a commit of 6.4 GB that took 2.30 s on the same machine:

| | Seconds | The disk's rate (GB/s) |
|---|--:|--:|
| The workers copy, the leader plans, and the first sections are coded and sent | 0.2 | 0 |
| The upload | 1.9 | 3.3 |
| About 110 flushes: fragments, their folders, and then the manifest, the catalog and the voters in turn | 0.2 | 1.1 |

**So the disk is idle or nearly so for a sixth of the commit, and in between it has the rate of plain writes on a busy machine.** This disk is served by the VM's host, which probably shares cores and memory with our agents and nodes. They keep eight cores busy.
The head is the stall and the plan, and the tail is the order that makes a commit durable. Neither can be left out, so nothing was changed. Where the links set the pace and a commit lasts longer, it has 97% of their rate.

## The last runs

In `shardline bench`, three versions took turns, with the scripts of 842d272c:

| | Later stall (ms) | Later commit (s) | Restore on 12 (s) | On 24 (s) | The writers' join (s) |
|---|---|---|---|---|---|
| 581d618 | 41.2, 42.8, 36.1 | 0.69, 0.72, 0.64 | 3.07, 2.99, 2.61 | 5.66, 5.14, 4.98 | 0.53, 0.54, 0.55 |
| 2346c71 | 30.8, 32.6, 29.5 | 0.68, 0.67, 0.64 | 1.39, 1.29, 1.22 | 1.54, 1.50, 1.42 | 0.65, 0.61, 0.60 |
| c791e5b5 | 33.7, 41.2, 34.5 | 0.62, 0.64, 0.63 | 1.25, 1.21, 1.30 | 1.43, 1.37, 1.47 | 0.66, 0.67, 0.66 |

Its restores overlap the release's. **Its stall was longer than the release's in all three runs, by 3 to 9 ms,** and so was its join. Neither has been profiled.
The release's three turns in `peers.py` failed at an import, since our build had left out `s3torchconnector`.
So 2346c71 and 21c50d73 later took turns with the same layout in NumPy:

| Seconds | First commit | Cold restore on 12 | On 24 |
|---|---|---|---|
| 2346c71 | 2.26, 2.10, 2.11 | 2.46, 2.27, 2.34 | 2.18, 2.04, 2.14 |
| 21c50d73 | 2.11, 1.95, 1.99 | 1.94, 1.88, 1.94 | 1.99, 2.01, 1.97 |

On that machine plain writes had 4.7 to 5.6 GB/s, and later commits 70 to 72% of that. The head and the tail would explain about half of this gap. Its disk's counters were not read.
