# Placement, and nodes that only the hosts can see to be bad

> **Replaced in part.** Fragments now [move to a disk that is added later](level-disks.md), and [a nearly full disk](nearly-full-disks.md) is weighed by its free space.

## Which nodes share a stripe

A stripe was ten neighbours on a ring. That loads the nodes evenly, but only 18 servers share anything with a lost one, so [its repair](upkeep.md) reads from them alone. It also took no account
of the disks' sizes, and gave all the work of a node that was left out to the next on the ring.

These are counts for one save of 2,560 segments, 8+2, on 64 servers. Each is the busiest over the mean. *Partners* counts the stripes that a server shares with each of the others, for the median and the worst of the 64.

| | Written, 1 disk a server | ... 8 disks | Read by a restore, 1 disk | ... 8 disks | Partners, 1 disk |
|---|--:|--:|--:|--:|--:|
| The ring (135e6c0) | 1.005 | 1.02 | 1.006 | 1.025 | **6.3**, 6.3 |
| Ten at random (a few lines, never committed) | 1.08 | **1.44** | 1.15 | **1.45** | 1.28, 1.44 |
| **Stride scheduling with jitter** (f12d380) | 1.00 | 1.02 | 1.003 | 1.05 | 1.29, 1.47 |

Each node is due once in every period of 1 / its size, at a random moment, and a stripe takes the ten that are due first in different domains. With disks of 4, 8 and 16 TB, the fullest and the emptiest are within 3% (`test_placement.py`).

The leader could have dealt the stripes and sent them. But each host would still need a rule for a node that fails it, and a new leader would have to deal again. Instead every host works out the same deal
from the list of nodes, which costs it 9 ms on 64 disks and 17 ms on 512 for the last stripe of a deal.

Shares follow a disk's size and not its free space. Free space would also even out a new disk, but would send most of each save down that one link. So a disk that is added later stays emptier until older checkpoints retire.

## A node that is slow, or cut off from some hosts

Such a node answers the leader, so every host had to find it out again in every save. The leader now reads each committed save's timeline, by the rule that `report` uses, and has the next four saves go around a node that it blames.

One run of each on [80 machines](earlier-measurements.md#uncapped-links): three commits, in seconds. A healthy later commit took 12.3 s with either version, in the median.

| One of 16 nodes is | 3641bd7 | It names | e1a5025 | It names |
|---|---|---|---|---|
| capped at 200 Mbit/s, about an eighth of its speed | 19.4, 17.5, 15.7 | the node | 15.8, 13.8, 13.7 | the node |
| cut off from 8 of 64 hosts | 20.7, 20.4, 18.5 | **some of those hosts** | 16.2, 13.6, 13.9 | the node |

The old rule wanted a fifth of a node's requests to be lost, and the node that was cut off lost 7%. The new one also counts the hosts that got nothing through to it. It ranks nodes by lost requests, since the longest may be those of a healthy
node that took over. None of the healthy saves whose report we read blamed a node.

What is left:

- Trying the node again costs as much as finding it did. That happens in the 6th, 15th and 32nd save, and so on. The ratios above are of the saves in between.
- A node that is cut off from one host, or from under 3% of them, is not named. Those hosts lose time in every save.
- A node that the leader itself found down during the save is not suspected, and neither is any after a save that failed.

## Outrun in mid-stream

A node that is given up in mid-stream loses its whole fragment. We counted the fragments that repair rebuilt on the healthy store, where a save has about 4,500 fragments of at most two sections.

| | Saves | Fragments rebuilt |
|---|--:|--:|
| A spare node gets as long again as the others took, and at least 1 s | 19 | 11 |
| **Once in a save, it also gets a quarter of the upload's time so far, up to 5 s** | 30 | 1 |

Eight of the eleven came in one run, so this is weak evidence. The reason for the change is arithmetic: at 5 TB a node has 400 streams of 60 sections open, and one pause of two seconds would cost it all of them. That depth has not been measured on separate machines.

## The tail, which we did not cure

On those machines a later commit takes about 12 s, where raw TCP takes 8.4. The ramp-up is small: the first request leaves after 0.1 to 0.3 s, or 0.6 to 1.1 s in a launch's first save. The median node is done after about 9.5 s, and the
slowest 2 to 3 s later. A node's one core is never idle meanwhile. On the one that we watched, the node's process had a third of it, the network's tunnel a third, and the hypervisor took a quarter.

| Tried | Later commits (s) | Without it, in the runs before or after |
|---|---|---|
| A thread waits 250 ms for its socket, and not 20, to save hand-overs | 11.7, 12.0 | 12.8, 12.2 |
| Four transfers at once at a node, and not twelve | 12.8, 12.6 | 12.8, 12.2 |
| Shift up to a quarter of a node's share to nodes with shorter queues in the last save (70ba50a) | 10.9 to 12.7, mean 11.7 of 10 | 11.2 to 13.4, mean 12.3 of 6 |

The first two were changes of one constant, and are within the noise. The third gained 5%, but gave the fastest disk 15% more than its share, and cannot help a first save. We removed it, since disks are to fill evenly.

We had guessed at ramp-up, and at streams that make each host wait for its slowest node. But 135e6c0 was no slower than 3641bd7 in two alternate runs: later commits took 10.8 to 11.7 s against 12.2 to 13.2. Half an hour later it took 11.4 to 13.4 s itself, so
the machines drift by as much as these versions differ.
