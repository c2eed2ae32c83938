# A term outlasts an outage of the catalog

**Problem.** Holding a snapshot needs neither etcd nor a node, yet it stopped with either. After 120 s without etcd, a crash cost 9 steps.
[The voters](voters.md) had cured that for the nodes. Without etcd the leader stepped down after 10 s, or after 30 s of a write in doubt, and no other could be elected.

**Options.**

| | Covers | Cost |
|---|---|---|
| The hosts mirror by themselves | Any outage | Somebody must still compare copies, and say that all parts are held before the last snapshot is released. That is a second coordinator. |
| A deposed leader keeps its launches running | etcd, the nodes, and both | Two kinds of leader, and hosts that must find out when to leave one. |
| The leader keeps its term while a majority of the voters does | etcd or the nodes | One condition |

**Choice.** The last. Stepping down never made anything safe, since each write checks the leader's key. It only keeps hosts from staying with a leader that has a successor.
A successor serves only once a majority of the voters have taken its term, so a leader that still has that majority has none. Without the catalog it refuses all but the requests of running jobs, so standbys challenge it and `status` reports as before.
A write that is in doubt is tried until the catalog answers. The outage counts as a hindrance, like a lost majority, so no time runs against a snapshot.

With both away, or with the leader lost during an outage, snapshots still stop.

**Measured** with 16 hosts, steps of 10 s and real processes. The workers died after 120 s. One run each.

| Down | Steps lost before | Now |
|---|--:|--:|
| etcd | 9 | 0 |
| All six nodes | 4, after 60 s | 0 |

**What it broke.** An agent failed a save at its deadline only if the leader did not answer. A leader that answers and can record nothing left the outcome open for the whole outage, as it already did without a majority. The agent now also goes by the leader's word that it is hindered.

## Nodes that return one by one

A segment stays on the nodes that it began with, and a host opens all of its segments at once. So a rescue went to the first three of twelve nodes, and took 69 and 122 s in place of 15.
The voters' majority now keeps it from beginning before seven are up. But a majority may be few nodes, since a domain with many disks has one voter.

- Waiting for the rest needs a guess of when they come, and costs that time whenever some are dead.
- Ending segments early when nodes appear helps only parts of many sections.
- **Beginning anew** is sooner exactly if the share that is done is below 1 - old / new, for that many nodes. The leader has both numbers, so that is the rule. Each new beginning needs more nodes than the last, which bounds them.

| Twelve nodes return | The late ones' share | Seconds from the start of the last |
|---|--:|--:|
| 3, and 9 within the next 17 to 25 s | 70% of all bytes sent; it began anew twice | 42 |
| 7, and 5 after 18 to 21 s | 11%; it was too far along to gain | 37 |

The nodes took up to 15 s to start on the busy machine. Both checkpoints tolerated two losses when they were listed.
