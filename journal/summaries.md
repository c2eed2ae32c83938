# A combiner merges

## The problem

[Combiners](combiners.md) cut the leader's calls to one for each group, but it still booked two statuses and two watches of each host for a snapshot. At 4,096 hosts that cost 0.72 to 0.86 s, and the aim is 0.15.
We had once decided against merging, since no two reports are equal and the rules need each host's seal, silence and layout.

## The design

They are equal but for a few fields. A summary (`protocol/summaries.py`) has one copy of what the hosts say alike, and a column for each field that differs. A status with any other news, such as a failure or a departure, is an exception and goes as it is.

- **The leader takes a column at one stroke,** into a set or a dict. That is still work for each host, but none of it is in Python.
- **A snapshot that goes well needs only those sets:** which ranks have staged, which parts lack a mirror, and the tallies. The record of each part (`launch/parts.py`) and of each mirror's way is made only when a rule looks at it, as in a commit or when a host is late.
- **A summary loses nothing, and may be repeated or overlap another.** So a combiner keeps no state for it, two at once cost only messages, and the leader knows each host's silence to the same instant as before. `test_summaries.py` compares merged and single requests.
- **The leader turns a whole summary down** if one of its statuses is old, or is from an agent that it does not know. They then go one by one, so a new leader needs no rule of its own.
- **A lone host's request becomes a summary of one** at the leader, so small jobs use the same code.
- **The loop of a large launch no longer sits out its pause** of 0.13 s when the last part has been staged, mirrored or uploaded.
- **The agent that hosts the coordinator is not appointed.** A combiner spends 0.1 s on a snapshot.

These were thought through and not built:

| Option | Why not |
|---|---|
| The combiner adds up the tallies, and sends a mask of ranks. | A status that is repeated in another summary would count twice, so the leader would need a second way for overlaps. |
| The leader forgets the hosts, and asks for them in trouble. | Every rescue would begin as under a new leader. |
| The combiner times its hosts' silence, and the leader holds a group's watch for longer. | The leader must notice a dead combiner as soon as a dead host, so it needs a call from each group as often as now. |

## Copies that have differed

Tallies that did not cancel used to make all hosts send all fingerprints until the next launch. Now that lasts only for that save.
Plain values such as a loss may differ in every step, and then no tally ever cancelled. They have a sum of their own, which a snapshot ignores unless some rank came late.
A commit must name them in its warnings, so once they have differed, reports of uploads carry the fingerprints. Asking only afterwards would fail a save whose host had died after its upload.

## What it gained

These are runs on four cores of an overloaded machine, with 4,096 ranks in 16 groups. Each cell is one run's median. The later code has other changes too, and a phase lasted longer under load, so the figures in brackets, which are beyond the CPU at rest, say more.

| The leader's CPU | 256 hosts: before | ... after | 1,024 hosts: before | ... after |
|---|--:|--:|--:|--:|
| A snapshot (s) | 0.18 (0.08) | 0.21 (0.05) | 0.37 (0.18) | 0.24 (0.09), 0.37 (0.15) |
| A later commit (s) | 0.46 (0.22) | 0.40 (0.16) | 1.5 (1.2) | 0.49 (0.27), and 3.8 (2.3) while starved of cores |
| At rest (cores) | 0.060 | 0.059 | 0.076 | 0.061, 0.063 |

So the cost at rest no longer follows the hosts, and that of a snapshot still does in part. With 8 hosts and no groups, a snapshot cost 0.054 s before and after, and was held after 21 and 23 ms before, and 24 and 25 ms after.

| Change, by itself | Before | After |
|---|--:|--:|
| Summaries: a snapshot at 1,024 hosts, with the probes (s) | 0.47 to 0.52 | 0.35 to 0.41 |
| ... a later commit | 1.8 | 1.2 to 1.3 |
| Packing the figures of 660,000 tensors in blocks, with ISA-L (s) | 0.43 | 0.065 |

A fifth of the samples of that later commit showed the leader reading the nodes' listings 34 bytes at a time, wherever a part of a long message ended just within a TLS record. That was mended in `native/pump.c`.

**Two changes of measure are no gains.** The probes for another job's wait open ten connections a second, which cost the leader about as much as a snapshot. They now run in phases of their own, whose CPU has its own row. And a phase counts 0.5 s after its end, where it counted a twentieth of the time at rest.

## At the full size

These are three runs of `python -m benchmarks.scale --bucket --only rest --only commits --only snapshots` on 32 cores, with 18f532e5. It had never been run above 256 hosts. The bucket is a stand-in with 50 ms of latency, and the figures include the hosting agent's own work.

| 4,096 hosts, in a bucket | The runs' medians | Worst | Limit |
|---|--:|--:|--:|
| The leader's CPU for a snapshot (s) | 0.31, 0.36, 0.30 | 0.37 | 0.15 |
| From the last copy until held (s) | 0.82, 0.89, 0.78 | 0.94 | 0.4 |
| ... of which the last host's process computed, for its 136 hosts | 0.69, 0.73, 0.69 | | |
| The leader's CPU for a later commit (s) | 2.6, 2.5, 2.2 | 2.6 | 0.5 |
| ... for the first | 19.5, 11.9, 12.3 | | 6 |
| ... for the first join | 33, 33, 27 | | |
| ... at rest, in cores | 0.029, 0.034, 0.040 | 0.040 | 0.02 |
| The slowest answer to another job (s) | | 0.35, 0.33, 0.32 | 0.3 |
| Its cores in the busiest phase, and its memory | 0.95 and 1.3 GiB | | |

Servers have not been measured at this size.

## What is left

**Every row misses its limit in the bucket.**

- **The wait until a snapshot is held is mostly the benchmark's.** 136 hosts share a process, and each needs about 5 ms, with a flat profile.
- **A snapshot.** We expected 0.1 s, from four calls for each group. The hosts of a shared process stage over about a second, and a request lingers only 0.2 s, so we suspect that a group's statuses go in many summaries. We did not count them.
- **A commit follows the segments and the names,** and not the groups. The leader must find each of 40,000 segments in the storage and put it in the manifest, and later list and delete it. In a bucket, listing and checking them was a quarter of its samples, and joining the figures a twelfth.
- **At rest, a store of ten nodes with no job at all** took 0.034 to 0.046 cores on the busy machine. That is polls, pings, heartbeats and etcd, none of which a combiner can spare.
