# Planning a restore on 6,144 hosts

> **Replaced in part.** A worker no longer lists all names, but [reads the pages that it asks about](names-by-pages.md).

**The problem.** The leader worked out an answer for each host, three times in a restore. With 660,000 names on 24,576 ranks, one host's own lookup took only 0.13 to 0.33 s.
But it was sent 0.6 to 2.1 MB of pages, it demanded 2,300 to 4,200 runs of blocks, and it asked where over 500 segments are, since the dense weights lie on all hosts of their stage. Assigning owners was quadratic.

**The rule.** A large answer is the same for all hosts, so that a group's combiner fetches it once. Each host picks its own part.

| Answer | Before | Now |
|---|---|---|
| Chunk pages | The leader searched them for each host's keys. | Hosts get the root, search it, and ask for pages by number. |
| Owners | Each host got its partitions, their fallbacks and those hosts' addresses. | All get one table and one list of addresses, and work the fallbacks out. |
| Segments | Each host had all of its segments located. | It reads from pages those that it will get from an owner, and has them located only if the owners fail. |
| Warm caches | The leader opened a connection to every writer's agent. | Of more than 256, it asks only those that are out of touch. A live agent tells a reader at once if it lacks the part. |

## Assigning owners

Three things grew with hosts times partitions.

- **Counting what each host reads.** With the partitions laid end to end, a run has an end in two of them at most, and covers those between. So two entries in an array of differences do.
- **Choosing the owner** compared all hosts for each partition. Hosts now form teams of up to 512, and partitions are dealt to those in turn.
- **The answers,** as above.

| Hosts (`benchmarks/scale/owners.py`, best of three) | 1,536 | 3,072 | 6,144 | 12,288 |
|---|--:|--:|--:|--:|
| CPU seconds on 2346c71, in one earlier run | | 2.4 | 10 | |
| CPU seconds now | 0.06 | 0.13 | 0.27 | 0.60 |
| The one answer (kB) | 23 | 47 | 95 | 193 |

The combiners still hand that answer to every host, so the bytes on all links together stay quadratic.

A host also divides its demand by the counts of replicas that its boxes declare. Hosts with the same experts then send equal bytes, which the leader reads once. For the mixture of experts on 6,144 hosts, assigning took 0.49 s. That run had the real demands of 192 hosts, and moved copies of them for the others.
Our first version gained nothing by this, since the parts' sizes differed by a few bytes: their rounding depended on what else the host had looked up. They are now rounded to an eighth of an octave.

## A wrong guess: the ceiling of 89%

A replay of the dense restore of 5 TB had found the mean delivery to be 89% of the busiest link's bytes, and we took that for an uneven plan. It is the model. The first pipeline stage has the embedding, so its hosts need 236 GB against a mean of 211.
The plan gives them 238 GB, and has hosts send 200 GB in the mean and 201 at most. No assignment can gain more than 1%.

## What is left

A restore through an adapter, or with options, lists all of the checkpoint's names in every worker. On another count of ranks, each worker also reads the stored trees of all ranks, and ranks with different names have different trees.
`benchmarks/scale/trees.py` has 660,000 names and 16,897 trees. We made the list once for each restore, skipped the tables for renaming when nothing is renamed, and paused the garbage collector meanwhile. Each cell is one run, and the changes were not timed apart.

| A worker's CPU seconds | Before | After |
|---|--:|--:|
| On the same ranks | 1.0 | 0.65 |
| On another count | 6.6 | 4.4 |

Listing also takes the agent 0.55 s. Fetching the trees was not measured: each host does that by itself, from the parts of all writers.
The cure is to store one joined tree with the checkpoint, which is not built. Restoring by names alone when there are many trees would be a guess.
