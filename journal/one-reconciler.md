# One reconciler for `ls`, repair, collection and drain: tried, and not taken

## The problem

Four parts of the leader each remember whether a checkpoint has changed since they last looked: the margins for `ls`, repair, the garbage collector and
drain. Both `ls` and repair work out `tolerates`. A review estimated that one reconciler would save 100 lines, and lose nothing.

## What was built

A `Reconciler` kept a `CheckpointStatus` for each checkpoint, with its health, its census, and the versions of the nodes and listings that it came from. Twice a
second it examined those that had changed, newest first. Repair ran after each round. The collector and drain acted only on a status whose versions were still current.

The code is in b91173a, and the next commit removes it. It worked. 80 seeds of the simulator, with 4,741 faults, found no violation, and the tests of upkeep, repair and the verbs passed. Four unit tests had to be
changed to call the reconciler.

| | As it is | With the reconciler |
|---|--:|--:|
| Lines in `src/` | | 10 more |
| ... in repair, in drain, in the collector | | 55 fewer, 12 fewer, 1 more |
| ... in the file of the margins, which became the reconciler | 115 | 188 |
| Leader's CPU seconds a second, idle | 0.006, 0.005 | 0.004, 0.003 |
| ... while it repairs a dead node | 0.115, 0.132 | 0.117, 0.098 |
| Peak memory, MiB | 481, 482 | 482, 481 |
| Fragments rebuilt a second | 91.8 | 91.8 |

The last four rows are from `benchmarks/repair.py --seconds 20`, which has 500 checkpoints of 5 TB on 64 nodes. Each version ran twice, alternately, on a busy machine. For the
first column the loop of the margins was added to the benchmark, which otherwise leaves it out. The CPU times during repair overlap, so they show no gain.

## Why it was not taken

The aim was shorter and plainer code. Drain and repair did become plainer, but the whole became longer. The wrong guess was that the four caches hold the same thing.
The costly part, the census, is shared already. What each adds is its own rule about which evidence is good enough:

| Reader | What it accepts |
|---|---|
| `ls` | Only a current result, but one failure domain may have yet to list the checkpoint. It cannot wait for a round, so it must also examine checkpoints itself. |
| `status` | The last result for which every node had listed the checkpoint, even if that is old. |
| Repair | A result with all listings, which may be a round old. A new checkpoint is left alone for one round, until the surveys have caught up with its commit. |
| The collector | A current result with all listings, and holdings that have not changed for 10 s. |
| Drain | A current result for every checkpoint, including the newest, or frequent commits would keep a drain from ending. |

So the reconciler needed three ways to be read, besides the one for `ls`, and two tables. Repair still had to remember its lists of jobs, and the collector what it had found clean.

It also tied together what is now apart. The count of fragments that have no node to go to depends on which disks repair considers full, so repair had to write that
into the reconciler. And `ls` had to work out a checkpoint's whole health where it needs only the margin. What that costs `ls` was not measured.

The merge would pay if the readers could share one rule. For example, `status` could count a checkpoint as unchecked whenever its result is not current. That would change what operators
see while a node restarts, and it was not tried.
