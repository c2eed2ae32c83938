# Repair that leaves room, and one fragment on each disk

Three defects of repair and the collector were reproduced with real processes on 02823e0. The simulator had seen none of them: its disks were either empty or full, its
reads never failed, and no seed lasted the ten minutes after which surplus copies go.

## A bad sector

A node marked a fragment as damaged only if the read failed with `EIO`. With direct I/O, Linux reports a medium error as `ENODATA`. The scrub swallowed that error, so `ls` showed the full
margin until three disks had a bad sector in one stripe.

We could have listed more errors. But the block layer and the file systems have at least six that can mean a bad medium, and the cost is uneven: a needless repair rewrites one fragment,
and a missed one can lose a checkpoint. So every failed read now counts as damage, except for five errors that say that the node itself is short of descriptors or memory.

## Two fragments of a stripe on one disk

On three servers, a 4+2 stripe has two fragments in each server. The rule for what is "in place" limited each server to two, and said nothing of disks. When the disks of one server were away in
turn, repair put two fragments on the third disk, and the collector then deleted the copies that would have kept them apart. In the scripted case, 7 of 40 segments ended like that.

`well_placed` now finds a maximum flow from fragments through nodes to domains. The old search moved fragments between domains only, and adding a second limit to it looked easy to get wrong.
A test compares the flow with a search of all subsets. Stores that already have such stripes show them as lacking, and repair mends them.

**That was not enough.** The scripted case then ended with 247 files where 240 belong. The stripes were safe, but of two copies only the *junior* could be deleted, by a fixed hash of the fragment
and the node. Where the misplaced copy was the senior one, both stayed for good. Seniority would also have kept about half of the surplus on a full disk.

Seniority existed so that two nodes, asked by two leaders, cannot each delete a copy for the other's sake. A node now marks its copy before it asks the other node, and vouches for no copy that it has marked.
Whichever node marked last is refused. The mark is only in memory, which is enough, since a crash also ends the deletion. The leader is now free to choose the copy.

## Repair filled the disks

With two of twelve nodes away for a minute and disks 86% full, repair filled the other ten. The collector skipped disks with any fault, and "full" is one. Retention deletes only after a commit, so no save committed again.

These options were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| Only let the collector work on full disks. | It helps once the nodes are back. Saves would still fail while they are away. |
| Stop repair at a fixed share of each disk, such as 90%. | That is too little where a disk holds five checkpoints, and too much where it holds 500. |
| Leave room for one save of every run. | Runs that ended a year ago would count, and the record's times are not meant for decisions. |
| **Leave room for two saves of the largest run.** | Chosen. It follows the workload, and needs no option. |

A run's latest checkpoint may use that room while it could not lose a domain. A disk with less room than that loses its surplus without waiting for calm or for an idle store.

| Twelve disks of 256 MiB, 33 kept steps of 64 MiB | Used, % | Surplus copies |
|---|---|---|
| Before the outage | 81 to 92 | 0 |
| After two nodes were away for 60 s | 92 on each of the ten others | 60 |
| 80 s later, with the wait for calm cut to 20 s | The same as before, on every disk | 0 |

**A wrong guess.** The first scripted case asked for three saves with the two nodes still dead, and the third failed. The six disks that were left could not hold all 24 kept steps, and each commit retired
an old step that had not been repaired, so it freed less than the save took. No rule for repair can cure that. The case now asks for the two saves that are promised, brings the nodes back, and asks for 24 more.

**Another.** The collector at first passed over nodes that had failed to take a note. A full disk can have refused the store's note and still hold the run's, which is the only one that a deletion needs.

## The limits in detail

- Repair leaves room on each disk for two saves of the largest run, give or take a fragment. A checkpoint that does not fit stays short of its full margin, and `status` counts its fragments as waiting for a node.
  A drain waits too. A segment that could not lose a domain uses that room all the same, and so does one whose stripe needs every node of the store, and a new disk may always become about as full as the others.
  While every node is up, none has a new disk and none is far fuller than the rest, the room may shrink to one save, so that a disk gets back what it has lost.
