# Level disks

## The problem

On 24 real nodes in 12 domains, a disk that was replaced at once got back 8 of its 48 fragments. Repair chose each receiver by a hash, and nothing ever moved a fragment afterwards.
The scripted cases in `tests/simulation/cases/test_level.py` show the same on 14 disks that are 60% full on average.

| Case | Before | After |
|---|---|---|
| A disk is replaced at once: the fragments that it gets back, of 56 | 10 | 56 |
| A disk is replaced after its fragments were rebuilt elsewhere: the emptiest and fullest disk, in % | 0, 78 | 56, 61 |
| A server is away for a minute | 52, 65 | 58, 62 |
| The same, while two thirds of the kept steps are replaced | 21, 69 | 56, 61 |

The last two rows show that the choice of which duplicate to delete was no longer the cause, since the collector already takes it from the fuller disk. A server returns empty because
retention has deleted what it held, and the new saves went around it. No choice by repair or by the collector can cure that, nor the second row. Something has to move fragments.

## Options

| Option | Verdict |
|---|---|
| Place new saves by free space. | Not built. It sends most of each save down one link ([placement](placement.md)), and never moves a step that is kept for good. |
| Let repair always prefer the emptied disk. | Built, measured and limited. See below. |
| Move a fragment by a copy and a deletion in one step. | Not built. If another fragment of the stripe is repaired meanwhile, the deletion can leave a domain crowded. |
| **Only copy, and let the collector delete the duplicate.** | Chosen. The collector already checks on a fresh map that the stripe is whole without the old copy, and the node has the new one read in full. It needs no new message or loop. |

**Always preferring the emptied disk costs margin.** We ran the model of `benchmarks/repair.py` (500 checkpoints, 64 servers, 25 Gbit/s) for 60 s with one node emptied.

| | Fragments a second | Time for 200,000, by arithmetic | Leader's CPU seconds a second |
|---|--:|--:|--:|
| Any node, by hash | 92 | 36 min | 0.16 |
| Always the emptied disk ("Keep the disks level: repair prefers an emptied disk, ...") | 1.6 | 35 h | 0.38 |
| **The emptied disk only if at most 512 fragments are lacking** | 92 | 36 min, and 5 min for the last 512 | 0.13 |

So a large repair restores the margin on all nodes, and moves fill the new disk afterwards. The price is that most of those fragments are made twice.

## Why nothing moves back

The collector deletes from the fuller disk. So within a batch, no receiver may become as full as any donor was, and the next batch waits until the duplicates are gone. A fragment moves only across a gap
of six points, and only if the receiver stays the emptier of the two. The scripted cases check that no fragment returns to a disk that gave it up, and that the moves stop.

One of them still failed by chance: after a server's return the collector deletes each duplicate from the fuller of two disks, by reports that lag its own deletions, so a disk that was often the fuller
of its pair ended as the emptiest of all (65% to 55%), and levelling then sent it another fragment of a segment that it had just given up. The collector now remembers which segments it deleted from
which disk, until the nodes change or the checkpoint is retired, and levelling chooses other segments for that disk.

## On real processes

Twelve nodes had a file system of 128 MiB each, and 90 kept steps of 8 MiB. The wait for calm was cut to 20 s. Each row is one run, with a look every 30 s. `ls` was read every second, and never showed less than the full margin.

| Case | Used when the nodes were back, % | At rest, % | After |
|---|---|---|---|
| A disk is replaced after 30 s | 0, and 61 to 67 | 54 to 60 | 60 s |
| Two nodes are away during 60 saves | 20, 21, and 71 | 55 to 60 | 120 s |

## What we got wrong

- Repair keeps its choice of underfilled nodes for 10 s. The scripted case passed, but on real processes the new disk got 6 of 48 fragments: the choice had been made while that node was down. It is now made anew
  when the nodes change. The disk then got 43 or 44 of 48 in four runs of four, and the scripted case has a variant with a second of absence.
- The first batch on real processes made 90 copies and filled nothing, since it took each checkpoint's first segment, which is the manifest. It now goes backwards.

## What is left

Moves go one at a time for the whole store, and each reads k fragments. A store in which some job always has a save open is never levelled. No move has been measured at the real size.
