# Disks and buckets at their speed

> **Replaced in part.** The tags are gone, and cells now [arrive in place](encrypted-by-default.md#what-a-byte-costs).

**Problem.** A cold restore from nodes had 0.9 of DCP's speed from a local folder, and should have 1.5. A commit had 69 to 80% of plain writes, and should have 90%. A save and a restore cost 2.4 and 3.1 times the least CPU, and should cost 1.6. A restore from S3 had 1.3 times the speed of `s3torchconnector`, and should have 2.

"Busy" below means four cores of an overloaded machine, where only CPU seconds and large differences count. "Quiet" means 32 cores of another machine, with another disk.
A cold restore is that of `benchmarks/peers.py`: 4.26 GB from 16 ranks to 12. The trials used the same layout in NumPy and did not compare the bytes. Their switches and scripts are in commit 45e999a8.

## What had become slower

Between 9c4015d and 2346c71, every payload got a tag. The sender made it before the first byte left, and the receiver checked it after the last, each in a pass and on a thread of its own.
For the same reads of 2.1 GB, the agents' CPU rose from 2.7 to 4.1 s, and the nodes' from 2.7 to 3.4 s (busy, one run of each). We did not bisect, so the tags are only the likely cause. [The pump](the-pump.md) now makes them as the bytes move.

## Small pages at the head of a buffer

The first 2 MiB of each buffer had small pages, so that small uses stay small. A node's read has 4 or 8 MiB, so those 512 pages were nearly all of its entries in the disk's queue. These are plain direct transfers by 48 threads, in GB/s:

| | Huge pages | 2 MiB of small ones first |
|---|--:|--:|
| Busy: reads of 4 MiB | 5.3, 5.8 | 3.2, 2.5 |
| Busy: reads of 8 MiB | 3.6 to 4.4 | 2.8 to 3.1 |
| Busy: writes of 8 MiB, with fsync | 2.1, 1.9 | 2.0, 1.7 |
| Quiet: reads of 8 MiB | 4.8, 5.1 | 4.9, 4.7 |
| Quiet: writes of 8 MiB, with fsync | 5.7 | 4.7 |

So a large transfer to or from a disk now gets the part of its buffer that begins at a huge page. Calling `fallocate` first gained nothing (2.3 and 1.9).

## Checks in the cache

A node now checks each record as the pump delivers it. The pass that this replaces read everything from memory again, for 0.09 CPU seconds a GB saved. The nodes' CPU for a save fell from 1.85 to 1.74 s a GB (quiet, one run, with the huge pages too).

Two changes to the coder gained nothing, and were dropped. These are CPU seconds a GB for 4+2, in two runs:

| | Encode | Decode |
|---|--:|--:|
| As it is | 0.16, 0.17 | 0.11, 0.11 |
| In a scratch block, and written out past the cache | 0.16, 0.19 | 0.11, 0.12 |
| Copy and checksum in steps of 2 KiB, with prefetching | 0.17, 0.21 | |

**Copies are not where the CPU goes.** In a save (busy), 58% of the agent's time is in `sendmsg`, and half of that is TCP's soft interrupts and wake-ups, under BBR. Tags, checksums, coding and our one copy are 23% together.
On a node the event loop takes a third, about 2.6 ms for each section, and its profile is flat. In a restore, receiving cells straight into their blocks would spare a copy that is 5% of all CPU. That was not built.

## A bucket's answers

obstore's `stream` makes each chunk a Python `bytes`, which it clears and fills with the GIL held. Its `bytes` collects the answer without the GIL. It uses as much CPU, but on many cores at once. These are three cold restores each from MinIO, in seconds (quiet):

| | Four ranges for a read | One |
|---|--:|--:|
| Chunks of 256 KiB, as before | 3.65 to 4.08 | 3.87 to 4.01 |
| Chunks of 4 MiB | 3.28 to 3.50 | |
| **Whole answers** | **2.26 to 2.35** | 2.13 to 2.32 |

An agent holds up to 256 MiB more for it.

**The four ranges stay,** although they gain nothing on loopback. Against a server of ours that waits 30 ms and sends 90 MB/s on each stream, a host read 1.15 to 1.33 GB/s with them, and 0.66 without (busy).

Two other ways were dropped. `readinto` on a signed URL took about a third less CPU, but it would be a second client with settings of its own, and under TLS Python reads a record at a time. Reading through gaps of 2 MiB saved a fifth of the time in one busy run, but reads bytes that nobody wants.

## What is missed

**A cold restore from nodes** moves 1.8 GB/s, where plain reads of the same files move 5, in order or at random. These are seconds, with the ways taking turns (quiet):

| | Three restores |
|---|---|
| **As it is** | 2.57, 2.35, 2.26 |
| With small pages at the head of a buffer | 2.68, 2.56, 2.18 |
| With CUBIC in place of BBR | 2.45, 2.24, 2.38 |
| With extents of 32 MiB, in place of 8 and 16 | 2.14, 1.83, 1.72 |

So on that disk the huge pages gain nothing. In an earlier run, where they came second and had a store of their own, they were even 12 to 48% slower. Neither a read-only launch, which prepares no arena, nor four extents in flight in place of eight made a difference.
Planning takes 0.07 s. The median extent takes 93 ms, as it waits for the slowest of four nodes and is then decoded. The median request spends 22 ms at the disk and 23 ms on its way. [A later timeline](where-a-restore-waits.md) shows the limits.

**Larger extents gain a fifth** (`_FETCHES_MIN` of 32), but [cost too much memory](where-a-restore-waits.md#what-each-change-gains). At first we feared their cost on slow links. At 800 Mbit/s, one busy run took 6.2 s against 4.9 and 4.7, with a slower commit too, and a second passed its limit of 50 s.

**A commit** had 59 to 68% of plain writes on the quiet machine before these changes. On nodes it now has [67 to 69%](#against-the-release). It has not been measured again in a folder.

**The CPU** was 2.8 s a GB for a save and 1.8 for a restore (busy), and 3.7 and 2.4 (quiet). The targets come to 1.7 and 0.9.

## Against the release

2346c71 and d0e33309 took turns on the quiet machine, with no warm-up. Three runs of each were planned, but a run took 100 s where we had guessed 75. Our time limit cut the release's third short, and **d0e33309 got only two.**

A short script called `time_saves` and `time_restores` of each commit's `peers.py`, without SeaweedFS and `async_save`. Sixteen ranks saved 4.26 GB once with `dcp.save` and once to six nodes. For each layout, the same processes then restored once with DCP and once with Shardline, from a dropped page cache, and checked every byte.
Our store was running throughout, and our times leave out 0.6 to 0.8 s of joining. The plain reads were direct reads of DCP's files, 8 MiB at a time by 48 threads.

| Seconds, in the order of the runs | 12 ranks: DCP / ours | Ratio | 24 ranks: DCP / ours | Ratio | Plain reads |
|---|--:|--:|--:|--:|--:|
| 2346c71 | 2.28 / 2.28 | 1.00 | 2.67 / 2.13 | 1.25 | 0.96 |
| d0e33309 | 2.69 / 2.76 | 0.98 | 2.56 / 2.29 | 1.12 | 0.96 |
| 2346c71 | 2.43 / 2.38 | 1.02 | 2.47 / 2.18 | 1.13 | 0.93 |
| d0e33309 | 2.25 / 2.43 | 0.93 | 2.33 / 2.31 | 1.01 | 0.94 |
| 2346c71, cut short | 2.30 / 2.32 | 0.99 | | | |

**The cold restore has gained nothing.** On each layout, both restores of d0e33309 were slower than all of the release's, by a mean of 11% on 12 ranks and 7% on 24. Two runs do not settle that, since DCP's own times vary by a fifth, and [it did not repeat](where-a-restore-waits.md#was-it-slower-than-the-release).

Each run ended with the `commit` of `hardware.py`, with two saves of 4 GiB in place of four. It times plain writes with fsync just before each save, and counts our parity as bytes written.

| First save, second save | Commit (s) | Plain writes (GB/s) | Of plain writes |
|---|--:|--:|--:|
| 2346c71 | 2.33, 2.81 | 4.49, 1.15 | 62%, (199%) |
| d0e33309 | 3.09, 2.09 | 1.41, 4.52 | (148%), 68% |
| 2346c71 | 2.24, 2.23 | 4.22, 4.45 | 68%, 65% |
| d0e33309 | 2.32, 2.10 | 4.14, 4.46 | 67%, 69% |

The two ratios in brackets do not count, because the plain writes had a third of their usual rate or less. Those saves were also the slowest, and the one of 3.09 s had about 48% of the usual rate. **The commit misses its 90%,** and the two versions' ranges overlap.
