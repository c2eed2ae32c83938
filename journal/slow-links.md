# Slow and lossy links: why work was repeated

**Problem.** With storage links capped at 25 Mbit/s, a cold restore on 6 nodes read 1.115 times the unique bytes, against a limit of 1.1. With the
machines' own TCP (BBR, 60,000-byte packets, a queue of a few packets) it read 1.46 times on 24 nodes, and live nodes were marked down 52 times. On
loopback at 10 Mbit/s a save stored 2.0 times its bytes.

**Method.** Every request to a node was logged: who asked, for what, when the first word came, when its turn began, and how it ended. The *replica* is
a quarter of the full count (512 writers, 768 readers, 512 MiB, 6 nodes, `timeout` 100 s), so four settings ran side by side. Every figure is one run
on virtual machines, unless it says otherwise. "Default TCP" has nothing set.

**Wrong first guess.** I expected the readers' spare requests to be the waste, and meant to give them a budget. With clean TCP, 30 of the 31 that were
cancelled had not left the node's queue, so they cost next to nothing. The same extent read *twice* was 138 MB of 675. In the end the readers ask for
more spares than before, not fewer.

## 1. A dozen transfers are too many for a slow link

| Replica | At once | Commit | Slowest 5% of surveys | Marked down |
|---|--:|--:|--:|--:|
| CUBIC, 1,460-byte segments | 12 | 45.3 s | 0.06 s | 0 |
| Default TCP | 12 | **not within 100 s** | 2.25 s | 24 |
| Default TCP | 2 | 45.2 s | 0.51 s | 1 |
| BBR, 1,460-byte segments | 3 | 45.4 s | 0.07 s | 0 |
| Default TCP | by votes, at least 2 | 46.1 s | 0.53 s | 2 |
| Default TCP | by votes, at least 1 | 47.2 s | 0.50 s | 1 |

A fast link needs its dozen, so the number adapts. It starts at 2; a transfer that ran at 2 MiB/s or more adds one, and a slower one takes one away. A
least of 1 left the link idle (2.83 MB/s against 2.90) and lost as much. This alone cured the loopback case: 1.50 times the bytes, at 99% of the
links.

Not tried: choosing CUBIC or a segment size from inside. These machines allow CUBIC only to root, and it would override an operator who knows the
network better.

Starting narrow made an old weakness matter, found by reading: turns that run out lengthen the next ones, so one frozen host could hold a fresh node's
two turns for ever longer. Now a turn counts only if its bytes were moving.

## 2. A home was left after a quarter of `timeout`, however well things went

A restore asks for most of its bytes in the first second, so the last in a node's queue waits for nearly all of it. At 25 s, readers went around homes
that were only waiting, and the stand-ins read the same extents at the back of the same queues. The quarter now counts from the last time that *any*
home delivered. On the replica with CUBIC: 40.2 s and 1.258 times before, 32.2 s and 1.001 after (with 1., which alone gave 1.13 and 1.16 in the other
settings).

## 3. A reply that crawled was never read around

Patience is twice what the first half of the answers took, and after 20 s in a queue that is longer than the restore has left. Under BBR a few replies
of 600 kB took 10 to 16 s, and the restore ended on them, with the links idle.

| Full count, 24 nodes, default TCP | Commit | Restore | Out of the nodes, over unique | Marked down |
|---|--:|--:|--:|--:|
| Before (76b8df6, other machines of the same sizes) | 54.9 s | 62.1 s | 1.46 | 52 |
| With 1. and 2. | 42.8 s | 38.0 s | 1.011 | 4 |
| A spare after 3 s without a byte; a place at a node is kept (4.) | 41.0 s | 34.9 s | 1.020 | 3 |
| Instead, a spare after 3 s and four times what its fellows took | 40.5 s | 33.6 s | 1.021 | 3 |
| ... and patience for a spare fragment doubles (4.) | 40.5 s | 34.5 s | 1.022 | 1 |

Watching for bytes did nothing with 1,460-byte segments (35.1 s before, 35.3 s after), where such replies trickle and never stop. Comparing with the
fellows covers both, and needs nothing from the wire. It was not run with small segments.

## 4. Writers gave up places in a queue, and repair made up for it during the restore

A writer left a node that the leader had marked down for a second, though the node was telling it to wait. It now believes its own ears: transfers
broken off fell from 38 to 5.

A spare fragment that had lost its place was offered to each other node for one second, which on a busy store is never enough: about 300 puts were
cancelled, and 15 fragments were left to repair. Patience now counts from the segment's start, so it doubles with each node: 10 were cancelled, and
none was left.

And a node that had once been marked down was never waited for again by that segment, even minutes later. With one node paused for 5 s of a 34 s save
on loopback, 5 of 198 fragments were left to repair; now none is, and the commit takes 39.0 s instead of 34.5. That is the price: a node that comes
back gets the patience of any slow one.

## 5. A home forgot an extent after 30 s, while its readers were still queued elsewhere

This shows only in a long restore. At full count with default TCP, before the doubling and this:

| Nodes | Commit | Restore | Out of the nodes, over unique | Read again by the same home, 30 s or more later | Repair, in the restore |
|--:|--:|--:|--:|--:|--:|
| 6 | 178.4 s | 139.3 s | **1.137** | 165 MB | about 160 MB |
| 12 | 78.1 s | 66.6 s | 1.038 | 35 MB read twice | about 45 MB |

A home now holds its extents for as long as its own host restores that save, and 30 s more. Its memory is bounded by its share, as before. The replica
on loopback at 6 Mbit/s, with `timeout` 400 s: 138.7 s and 1.114 times before, 123.4 s and 1.001 after.

## What it costs

Old and new by turns on 4-core machines, with 1., 2. and the first forms of 3. and 4. Medians of 8 runs or more.

| | Old | New |
|---|--:|--:|
| A node paused, 800 Mbit/s: commit / restore, over healthy | 1.00 / 1.23 | 1.00 / 1.24 |
| A node ten times slower | 1.08 / 1.23 | 1.11 / 1.24 (at most 1.41) |
| Uncapped, 2 GiB from 16 workers: commit / restore | 1.39 / 2.61 s | 1.39 / 2.50 s |
| Uncapped, 512 MiB from 256 onto 384 | 0.81 / 11.9 s | **0.89** / 11.4 s |

Those commits ranged from 0.6 to 3 s, and I found no cause for the difference.

## The full count, before and after

One run each, at 25 Mbit/s, and each commit on its own set of machines of the same sizes. The runs of 76b8df6 had CUBIC and 1,460-byte segments, set
from outside; with default TCP it was run only on 24 nodes (see 3.). Those of 948849a had default TCP.

| Nodes | Commit, 76b8df6 | 948849a | Restore, 76b8df6 | 948849a | Over unique, 76b8df6 | 948849a | Marked down, 948849a |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 180.5 s | **188.6 s** | 139.1 s | 127.5 s | 1.115 | 1.032 | **20** |
| 12 | 76.9 s | **79.2 s** | 66.5 s | 63.8 s | 1.038 | 1.013 | 1 |
| 24 | 40.8 s | **42.7 s** | 36.0 s | 33.3 s | 1.002 | 1.022 | 2 |
| 24, an agent and a node killed | 40.3 s | 40.2 s | 42.6 s | **43.9 s** | 1.13 or more | 1.15 or more | 2 |

Earlier still, the restore on 6 nodes took 126 s on 2251c38, and read 1.16 times on 1b1ef72, before readers stopped asking spare nodes when all are
busy. On 24 nodes 1b1ef72 took 33.8 s with CUBIC, and 48.6 s for 1.31 times the bytes with default TCP. With BBR and 1,460-byte segments, 2251c38
committed in 42.0 s and restored in 39.3 s, for 1.05 times.

Single faults were run only on 2251c38, 15 s into a restore on 24 nodes: an agent killed, 35.0 s and 1.06 times; an agent frozen for 20 s, 35.8 s and
1.004; a node killed, 36.4 s and at least 1.09.

At 200 Mbit/s, restores with and without sharing took 10.1 and 84.4 s on 1b1ef72, 13.4 and 102.2 s on 76b8df6, and 10.7 and 81.7 s on 948849a. These
runs cannot tell the code from the machines.

## What is left

**On 6 nodes with default TCP, a save still leaves fragments to repair.** In the run before 5. a node missed a survey 15 times, and 32 puts ended in
30 s of silence, most of them while queued and several at the same moment. I did not find out why. On 6 nodes a spare fragment has no other node to go
to, so each of those is left to repair, which shares the links with a restore that follows at once. With small segments the replica lost 0 to 3
fragments of 390.

On 948849a it was no better: 16 of the 20 missed surveys came during the save. Two and a half minutes after the commit, repair had made 18 fragments,
40 were still lacking, and the checkpoint could lose one node, not two. One rebuild had failed, as it could not read 4 fragments. Requests were not
logged in that run, and the rest of the repair was not waited for.

The full count on 948849a was not run with ordinary packets. A likely cause of the silences was [found later](short-queues.md).
