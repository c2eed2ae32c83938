# Saves onto nearly full disks

Four seeds of the aftermath "nearly full disks" failed a save although the store had room. We blamed placement, which ignored free space. That was only the smaller part.

## The cause

Without a storm before it, and without its two absent nodes, the aftermath failed in none of 245 seeds. The trace of seed 10305714 showed what the storm adds.
It leaves a checkpoint with a narrow stripe, whose fragments are large. Repair offers one to a disk that lacks room for it, and that disk then counts as full until the large fragment would fit.
Saves go around it, although it may be the emptiest, and fill the others. The writer then narrows its stripe, needs still larger fragments, and fails.

So we ran the aftermath with no storm, after one save that was made while four of the seven nodes were down. That failed in 5 of 200 seeds.

## What we tried

| Design | Seeds | The last save failed | An earlier save failed | A stripe was narrowed |
|---|--:|--:|--:|--:|
| Before | 200 | 5 | 0 | not counted |
| A full disk is used if it has room for a save of the largest run | 78 | 1 | 0 | 20 |
| The same, and weights fall below room for two saves | 74 | 0 | 2 | 16 |
| A full disk is used if it has half the room of one that saves still use | 143 | 1 | 0 | 12 |
| The same, and weights fall below room for two saves | 147 | 0 | 0 | 2 |
| **The same, and weights fall below room for four saves** | 200 | 0 | 0 | 2 |
| The same, on fresh seeds | 134 | 0 | 0 | 1 |
| The same, with repair that keeps disks level, on the first seeds again | 98 | 0 | 0 | 0 |

The first rule failed because the largest run was not the one that saved. The losing designs were not committed.
A weight has eight steps, because each change goes to every host. A store with room for fewer than four saves changes each node's weight about twice in a save. We have not measured what that costs at 5 TB.

## Weights alone were not enough

`test_saves_go_first_to_the_disks_that_have_most_room` gives the disks room for exactly the 30 fragments of three saves, and tries twelve names for the run.
Three of them failed before. None failed with the weights, and we chose four saves over two (five failed) and six (one failed) for that reason. That was mostly luck:
after other changes had been merged, case 8 failed, and of 40 names 2 failed with the weights and 4 without. Squaring the weights did not help (3 of 40).

In case 8 one segment took the last room of all four small disks. The other had three disks left, narrowed its stripe, and no longer fitted.
We thought that the writer would need each disk's free bytes. It does not, since the weight of a nearly full disk already follows them. The cause was the jitter in placement.
A node is due at a random moment of its period, so its load is only within a fragment or two of its share. That is nothing in a save of 2,560 segments, but here it is all the room of a disk.

The leader now names the nearly full disks, and such a disk is due at the end of its period. Each stripe then takes the disks that will have used the least part of their room. The case itself is unchanged.

| Design | Names that fail | The most of a node's stripes that one partner shares |
|---|--:|--:|
| Weights alone | 2 of 60 | 37% |
| No jitter for nearly full disks, except to break ties | 0 of 120 | 89% |
| **The same, but only in a disk's first eight periods of a deal** | 0 of 200 | 32% |

The last column is for 2,560 segments of 8+2 on 64 nearly full disks, and gives the worst of three sets of weights. With no jitter at all, disks of like weight keep meeting, so a repair would lean on a few of them. That design was not committed.
We first put a flag in each node's row, but msgspec does not leave out the defaults of such a row, so every store would have sent a byte more for each node. The list in `NodeSet` is left out while it is empty.
With no nearly full disk, all 2,560 orders were the same as before for each of the three sets of weights. Forty seeds of the aftermath "nearly full disks" had no violation, and nor had forty ordinary ones.

## What is open

Weights have eight steps and are as old as the last poll, and runs that save at the same time do not know of each other. So a save that needs the very last fragments of a store's room can still fail. It then fails cleanly, and earlier checkpoints stay whole.
