# Where a restore and a commit wait

> **Replaced in part.** The first limit that this page names was wrong: it is [the number of requests](fewer-requests.md#the-earlier-cause-was-wrong), and not the bytes under way.

**Problem.** After [the pump](the-pump.md) and [the work on disks](disks-at-their-speed.md), a cold restore from nodes still had about DCP's speed, and seemed to be 7 to 11% slower than in 2346c71. Nobody had found what limits it.

The trials ran on machines with 32 quiet cores, and each sitting had another machine. They use the layout of `benchmarks/peers.py` in NumPy, 4.26 GB from 16 ranks to 12 on two hosts, and compare every byte.
The scripts are in `trial/` of d07fb59a and c2db33a0.

## The timeline of a cold restore

This one took 2.56 s, after 0.6 s of joining. The agents had the workers' requests at 0.03 s, their plans at 0.09 s and the first byte at 0.16 s. Workers began to copy at 0.24 s.
The host with four ranks ended at about 1.8 s, and the one with eight went on alone.

| Stage | Count | Median (ms) | Nine in ten within (ms) | Under way at once, mean |
|---|--:|--:|--:|--:|
| An extent, from asking for a buffer until it is decoded | 298 | 102 | 183 | 13 |
| ... until all four nodes have answered | 298 | 74 | 110 | 9 |
| One request to a node | 1,192 | 59 | 98 | 30 |
| ... at the disk | 1,192 | 13 | 42 | 9 |
| ... being received and tagged | 1,192 | 27 | 40 | 13 |
| The workers copy an extent | 348 | 12 | 24 | 2 |

| | CPU (s) | Ready, but without a core (s) | Page faults | The largest shares of its CPU, in another run |
|---|--:|--:|--:|---|
| Agents | 8.3 | 3.8 | 19,000 | 16% locks and switching threads in the kernel, and 10% each for receiving, tags and the decoder's copy |
| Nodes | 6.8 | 6.9 | 3,000 | 16% locks and switching, 14% Python's main loop, 11% the copy into the socket, 7% tags |
| Workers | 3.5 | 1.9 | 8,000 | 41% the copy into the arrays, 13% clearing the arena for the next save |

The disk read 4.4 GB in requests of 660 kB. Plain reads of as many bytes of the same files took 0.92 s, or 1.03 s in requests of 256 KiB.

**The first limit is the bytes that a host has under way.** It fetches eight extents at once, and each goes through its stages one after the other. Eight of 16 MiB in a tenth of a second are 1.3 GB/s, and the larger host wants 3 GB.
[A later trial](fewer-requests.md#the-earlier-cause-was-wrong) showed that this was wrong: the limit is the number of requests.

**The second is the CPU.** The restore costs 15 to 18 s of it, and keeps only seven to nine cores busy. Threads wait for a core for another 10 to 12 s, although most cores are idle.
This kernel boots with an option that packs threads onto few cores, which we took for the cause. But placing the threads by hand gained only 6 to 14%, and left most of the waiting.

## What each change gains

These are seconds, in one sitting. The first five took turns in the same workers. Each of the others had a store of its own.

| | Restores |
|---|---|
| **As it is** | 2.54, 2.42, 2.23 |
| Extents of 32 MiB (`_FETCHES_MIN` of 32) | 2.04, 1.82, 1.94 |
| ... and small pages in the window | 1.98, 2.00, 1.93 |
| ... and 12 fetches at once | 1.94, 1.86, 1.92 |
| ... and 16 extents at once | 2.02, 1.89, 1.72 |
| ... and threads that do not preempt the loop (`SCHED_BATCH`) | 1.79, 1.81 |
| ... and time slices of 0.1 ms | 1.84, 1.95 |
| ... and each thread bound to a core | 1.81, 1.81 |
| ... and each process bound to cores of its role | 1.64, 1.68 |
| ... and CUBIC | 1.81, 1.83 |
| ... and a fixed receive buffer | 1.71, 1.82 |
| ... and tags on threads of their own | 1.91, 1.90 |

Writing short rows past the cache was slower in a loop of C: 0.14 to 0.17 s a GB for rows of 1,920 bytes, against 0.12 to 0.14 with `memcpy`.

A library cannot claim cores of the trainer's. **Of the rest, only larger extents gain beyond the noise, and we took them out again.** d50001c7 has them. They cost little on links of 800 Mbit/s, which they filled to 83.5, 85.7 and 82.7%, against 84.9, 84.6 and 85.3%.
But an agent holds about twenty extents. For a restore of 1 GiB it peaked at 714 MiB, where a test holds it to 256. And the gain is only for small jobs, since a host that wants over 3.4 GB has extents of 32 MiB anyway.
Half a second in a small job is not worth three times the memory.

What would gain without memory is to decode and deliver an extent's blocks as they arrive, so that its stages overlap. That changes how slow nodes are gone around, and was not built.

## Was it slower than the release?

We suspected what had been added since. With the small extents, a restore took 2.16 to 3.20 s in eight tries, and no switch took it out of that range:

| Without | Restores (s) |
|---|---|
| The clamp on TCP's window | 2.48, 2.38 |
| Turns among the peers | 2.31, 2.43 |
| Huge pages in the window | 2.32, 2.26 |
| Preparing the arena | 2.50, 2.71 |
| The nodes' limit of 12 transfers | 2.45, 2.34 |

Then 2346c71 and e3d11e79 took turns three times in `peers.py`. On 12 ranks the release took 2.21, 2.12 and 2.28 s, and the new code 1.94, 2.61 and 2.06 s. On 24 they took 2.55, 2.01 and 2.19 s, against 1.91, 2.40 and 2.07 s.
**So the slowdown did not repeat,** and no gain is shown either.

## From the hosts' memory

| Readers | Seconds | CPU of agents / workers (s) | Batches: all / by the window / from a peer | A fetch from a peer, median (ms) |
|---|--:|--:|--:|--:|
| The writers' own layout | 0.68 | 1.9 / 4.3 | 320 / 79 / 50 | 104 |
| 12 ranks | 0.92 | 3.0 / 3.6 | 348 / 259 / 98 | 64 |
| 24 ranks, with a new host | 1.53 | 5.7 / 3.8 | 513 / 432 / 289 | 68 |

On another layout, only a quarter of the batches or fewer can be lent. The others pass through the window, and those from a peer take five times as long as the workers' copy, with eight at once.
Planning takes 0.1 s before the first byte. On 12 ranks, a third of the workers' CPU is the copy itself, and a fifth clears their arenas. Leaving the arenas alone gave 0.90 s, and more turns among the peers the same.

## From a peer

It had looked as if our two ends took turns. **Raw TCP does the same here.** With BBR, its eight streams moved 9.0 GB/s for 0.92 CPU seconds a GB, so its sixteen threads kept 8.3 cores busy, or about one for each stream.
Our eight moved 4.8 GB/s in that run, for 1.22 s a GB in the two agents and 0.19 in the workers. So the rate is about the number of streams over the CPU for a byte, and our tags, checksums and requests alone would leave us 0.75 of raw TCP.
We reach 0.53, since the agents keep only 5.8 cores busy: a stream rests between two requests. CUBIC makes TCP cheaper and not our part, so the ratio falls further.

Binding each thread to a core gave 5.4 GB/s against 5.5. No clamp on the window gave 4.1 against 4.8, and eight turns from the start 4.3. Only [more streams](the-pump.md#what-each-gains-by-itself) gain, and they collide on a real link.

## A commit

A commit of 6.4 GB with its parity took 2.01 s. The first byte reached a node at 0.18 s, after the local copy. A node spent a median of 15 ms receiving a section and 90 ms writing it, and the disk's queue held 90 requests on average.
**So the disk sets the pace,** at 3.5 GB/s, and none of the switches above changed the time. The 0.18 s alone limit us to 91%.

Plain writes reach about 4 GB/s. We guessed that our way of writing costs the difference, and made them more like ours, one run each:

| | GB/s |
|---|--:|
| 48 files / 12 / 120 | 3.99 / 3.96 / 4.18 |
| 120 files, from buffers that were just overwritten | 3.88 |
| 120 files, with `fallocate` first | 3.87 |

None of these explains it. Appends that end within a page, as we thought ours did, were [tried later](fewer-requests.md#why-plain-writes-are-faster-than-a-commit).

On one machine, each store's second commit took 6 to 12 s, with over 140 requests in the disk's queue and no more CPU than the first. We take that for the machine's disk, since the other machines did not show it.

## The interfaces

`python -m benchmarks.speed.interfaces --mib 512 --runs 2` has one rank with 900 uneven tensors. These are medians in ms, from one quiet run of c2db33a0:

| | Save | Snapshot | Commit | Restore |
|---|--:|--:|--:|--:|
| NumPy | 37 | 39 | 380 | 201 |
| A module and its optimizer | 51 | 41 | 404 | 351 |
| The same within an object of the program's | 57 | 50 | 412 | 556 |
| DCP's backend | 212 | | 672 | 674 |
| JAX | 120 | 106 | 520 | 483 |

Plain tensors and Megatron ran only on busy cores, where they were within twice NumPy's times.

**JAX's snapshot is the gap that costs most,** since a job takes thousands a day. Its profile is spread over the work for each leaf: a third makes the Shards, and a fifth asks JAX for the leaf's shards.
Remembering a dtype's name, and whether it is a key's, took the calling thread's CPU from a median of 35 ms to 24 (nine calls each on busy cores, which ranged from 24 to 39 and from 17 to 28). The rest needs a plan that is kept from call to call, and was not built.

DCP's backend has DCP's own copy and planning in its times, and a load waits 0.1 s to hear that no rescue is under way. A restore of objects walks each tensor in Python, and sets off a full garbage collection of 0.3 s about one time in three.
Holding collections off during the walk made that two in nine, so it was dropped.

## The last runs

These are of one sitting, with the scripts of 15622bfb. In `shardline bench`, three versions took turns:

| | Later stall (ms) | Later commit (s) | Restore on 12 (s) | On 24 (s) |
|---|---|---|---|---|
| 581d618 | 42.8, 38.3, 41.7 | 1.11, 0.85, 0.81 | 3.96, 3.09, 3.80 | 8.50, 5.52, 7.14 |
| 2346c71 | 36.0, 40.1, 34.3 | 0.79, 0.83, 0.77 | 1.62, 1.74, 1.47 | 1.89, 1.79, 1.72 |
| 932d9cda | 42.5, 41.1, 35.8 | 0.80, 0.77, 0.68 | 1.71, 1.69, 1.55 | 1.75, 1.59, 1.59 |

A commit to a folder had 110% of plain writes, and one to S3 162% of the raw client. But the plain clients were slow, at 1.65 and 4.04 s, so this shows no gain of ours.
Earlier they took 1.00 s against our 1.13 in a folder (4ac29e9), and on S3 2.12 against 1.80 (b385de3) and 1.60 against 1.96 (5c7a16d).

**At the full count, 3,072 ranks read the storage 1.13 times over,** and took 46.8 s, with every byte right. During those three minutes the VM's cores waited 158 s for its host's.
Our guess is that starved owners were gone around. That run was not profiled or repeated.

## The full count against the release

`shardline bench --model dense --writers 2048 --readers 3072 --size 2GiB --threads --saves 1` ran three times on each commit, in turn. The release's first run had a busy host.

| | 2346c71 | 2a5d0ee2 |
|---|---|---|
| First commit (s) | 6.03, 4.05, 4.22 | 4.53, 4.83, 4.86 |
| Restore (s) | 37.3, 29.6, 30.1 | 35.4, 35.5, 32.8 |
| Out of the nodes (GiB) | 2.01 in all three | 2.20, 2.12, 2.10 |
| The agents' CPU for the restore (s) | 722, 605, 613 | 694, 704, 647 |
| The leader's, likewise (s) | 7.6, 4.4, 4.1 | 2.1, 2.9, 2.3 |

So the 46.8 s of the single run were mostly its host, but this restore has become about a sixth slower. Here 384 agents share 32 cores, and its time follows their CPU. [A later page](what-a-host-pays-per-peer.md) has the profile and the cure.
