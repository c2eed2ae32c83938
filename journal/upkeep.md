# Repair, scrub and garbage at the real size

> **Replaced in part.** [A mark](room-and-spread.md#two-fragments-of-a-stripe-on-one-disk) has replaced seniority as the rule for which copy may be deleted.

All figures here are from a shared machine of 32 cores with a load average of 60 to 170, so CPU times are high and wall times mean little.

## Repair

With segments of 2 GiB, a dead node leaves 400 fragments of 244 MB in each checkpoint, and 200,000 in 500. `benchmarks/repair.py` runs the leader's own
code on that, on virtual time, against a model of the nodes with links of 25 Gbit/s. It covers the first 150 s of a repair that takes 36 minutes.

| 500 checkpoints, 64 nodes | Fragments a second | Busiest node's reads, over the mean | Leader's CPU seconds a second |
|---|--:|--:|--:|
| The old repair, on stripes that are dealt (first 3 s only) | 21 | 1.9 | 25 |
| The same with 20 checkpoints (first 30 s) | 15 | 1.4 | 1.0 |
| The new repair, on stripes of neighbours in a ring | 21 | 4.9 | 0.37 |
| The new repair, on stripes that are dealt | 92 | 1.00 | 0.14 |
| The same on 512 nodes, after the loss of one disk | 95 | 1.13 | 1.6 |

The leader's work takes no virtual time, so a row with more than one CPU second a second would be slower in reality.

**The leader** listed the jobs of every damaged checkpoint in every round. It now keeps what it found until the holdings or the nodes change, and lists jobs
in order of urgency until each node has 16 GiB to read. That was not enough: the few checkpoints under repair change in every round, and a profile showed
each job being listed 22 times. So a long list is now worked off for 10 s, as long as its checkpoint only gets better. The third row is from before that.

On 512 nodes the leader is still too slow, since choosing a node for a fragment looks at every node, and a lost disk puts some 80 checkpoints under repair at once. A real
round stops listing after 0.1 s, so it should repair more slowly and stay responsive. That has not been measured.

**Reads.** A rebuild reads the k holders that this repair has read least. By itself that did little, as the third row shows: on a ring, only 18 nodes share
any stripe with the dead one. It takes placement that varies the partners as well.

**The node** read, coded and wrote each section in turn, and the leader then rested it, to keep to 400 MiB/s. Now two sections are read while a third is coded and written, and an idle
store has no limit. On ten local nodes, an emptied one got its tenth of a 4 GiB save back in 5.0 to 6.4 s, where it took 10.1 to 10.3 s, which is that limit.
If a read takes over a second, no second one runs beside it, to spare the heartbeats on a slow link.

The rests of a busy store have moved to the node, between sections. It learns that the store is busy from the surveys, which come twice a second anyway.

**Retired steps.** A rebuild whose save was retired under it failed, was logged as a warning, and made repair avoid a healthy node for 30 s. It is now dropped in silence.

## The scrub

It listed and shuffled all of a node's files, and forgot its place at a restart. At 32 MiB/s a pass over 30 TB takes eleven days, so a node that restarts weekly would never finish one.
It now lists one save at a time, in a fixed order, and writes a bookmark once a minute. The rate follows the disk's use, so that a pass takes three days: 110 MiB/s for 30 TB.
Three days is chosen, not tuned. No pass over a disk of that size has been run.

## Garbage

| Bytes | Collected | Why that is safe, or why not |
|---|---|---|
| Segments that a committed manifest does not name | After about 20 s | A commit is final. The node must hold the same record as the leader, and the checkpoint must be able to lose a domain. |
| A second copy of a fragment | After ten calm minutes | Its node has the other copy read in full first, and gives way only to a senior one. |
| Runs and serials that the catalog never issued | Never | After a loss of the catalog, real checkpoints look the same. |

Surplus copies were first left alone, since two leaders, or one leader's late request, might each delete another copy. The two months below showed that they cannot be.
Seniority, a hash of the fragment and the node's name, ends that race without relying on the leader: the most senior copy is never deleted. The price is that a junior copy stays if it is the
better placed one. That price proved too high, and [a mark has replaced seniority](room-and-spread.md#two-fragments-of-a-stripe-on-one-disk).

Ten minutes are longer than a seed of the simulator. So 250 seeds were also run with no such wait and a round every half second. They deleted 2,191 strays and 190 surplus copies, and broke nothing.

## Two months

`python -m simulation.months` makes 4,320 saves on seven nodes, keeps one of every 72, and has a fault each day. Its docstring says what is shortened.

| day | 10 | 20 | 30 | 40 | 50 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| commits so far | 720 | 1,440 | 2,160 | 2,880 | 3,600 | 4,320 |
| messages a save | 169 | 135 | 135 | 135 | 135 | 135 |
| their bytes | 97,912 | 169,811 | 244,738 | 299,888 | 349,788 | 400,134 |
| idle messages a second | 117 | 117 | 117 | 117 | 116 | 117 |
| their bytes a second | 13,639 | 13,616 | 13,613 | 13,615 | 13,550 | 13,616 |
| idle CPU ms a second | 29 | 20 | 22 | 36 | 36 | 32 |
| catalog bytes | 4,488 | 7,946 | 11,396 | 13,929 | 16,219 | 18,529 |
| saves on disk | 11 | 21 | 31 | 41 | 51 | 61 |
| fragments | 168 | 318 | 468 | 612 | 774 | 918 |
| surplus copies | 0 | 0 | 0 | 0 | 0 | 0 |
| other files | 21 | 21 | 21 | 21 | 21 | 21 |
| leader KiB | 415 | 503 | 561 | 618 | 675 | 720 |
| leader tasks | 46 | 46 | 46 | 46 | 44 | 45 |
| node KiB | 74 | 83 | 103 | 99 | 108 | 115 |
| node tasks | 13 | 13 | 13 | 13 | 13 | 13 |
| agent KiB | 29 | 30 | 28 | 22 | 29 | 29 |
| agent tasks | 3 | 3 | 3 | 2 | 3 | 3 |

Before surplus copies were collected, the same run had 10, 54, 100, 193, 208 and 288 of them, which at the end was 31% of the fragments.

**What is not level.** A run's record grows by about 230 bytes for each kept checkpoint, with the launch that wrote it. Every change sends the whole record to the catalog and to each node, so a save's
messages grow too, though not their number. That ends at the limit of 1,000 kept steps, and is small beside the data, but it has not been fixed. The leader's memory grows by
about 5 KiB for each kept checkpoint, and the node's by under 1 KiB. This run cannot tell those from a leak of some tens of bytes a save.

## The limits in detail

- A node with more than 64 saves looks at 64 folders in each poll. So files that somebody else deletes are noticed within 4 s for every 500 saves, or 8 s in a store of more than 256 nodes.
  A file that is cut short is also noticed when the node lists that save again, which it does for one save every 10 s.
- An idle node scrubs fast enough to read its disk in three days, which is 110 MiB/s for 30 TB, and at no less than 32 MiB/s. This needs a disk that is
  twice as fast as that. A busy node scrubs an eighth as fast. The scrub lists one save at a time, so its memory does not grow with the disk. After a restart the scrub goes on from where it was about a minute earlier. Rot that it had found, and that was not yet repaired, is found again in the next pass.
- For some seconds after a change of leader, a store with many checkpoints has not counted the fragments of them all. `ls` then says "not yet counted" (`null` in JSON), and `status`
  says how many remain. Such a checkpoint is taken for neither lost nor safe. It is not repaired and it lets no drain end, but it can be restored at once.
- The leader polls the nodes twice a second, or once a second if there are more than 256.
  A node is down after a poll has had no answer for 3 s. If the node has sent two heartbeats in that time, it is polled once more first.
- A rebuild that fails is tried again after 5 s. Such tries take turns, and get at most half of a node's time while it has other work, so lost segments starve no others.
- If an upload gave up a segment and wrote it again elsewhere, the orphan is deleted about 20 s after the commit, provided that the checkpoint can then lose a domain.
- If a node comes back after its fragments were rebuilt, each exists twice. The duplicate is deleted once no node has come, gone or changed for ten minutes, no node is draining, the store is idle,
  and the other copy has just been read in full. It is deleted from the fuller disk, unless the segment's margin, or its spread over nodes and domains, needs it there.
  A disk with less room than repair leaves free loses its duplicates at once.
