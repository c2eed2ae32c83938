# Joins and restores of very large jobs

## The problems

At 4,096 hosts a restart cost the leader 36 s of CPU, and on real machines it lost 11 s to 10,000 connections. At the full count on one machine, restoring 2 GiB took 25 to 30 s.
We logged every call and connection by its type, and sampled each process by its CPU clock. Unless a figure says otherwise, it is of one run on 4 cores of a busy machine.

## Who connected to the leader

| Who | Why | Now |
|---|---|---|
| Every host of a restart on another split, and to the standby too | A host asked its last combiner only if its group kept its number. `benchmarks.scale` keeps the hosts' ranks, so it never showed that. | The last combiner asks the leader for any group, once, and outlasts a takeover. |
| The same hosts again | They gave up after 3 s in the kernel's queue. | They say that they can wait. |
| Owners | One whose reader came before its own `Locate`, or that awaited the watermark, called the leader directly. | They go through the group. |
| The leader, to each writer that was out of touch | It polled the warm caches, again every 10 s or more. That was 2,560 connections for 768 readers. | Combiners ask those that their group needs. |

We read the first three from the code, since the real run kept no such count. In `fleet.py` with 32 hosts, a restart after the loss of a rack and the leader now sent 3 `WhichStore`, where each of its 24 hosts would have sent one or more.

**A crowd waits in line** (`rpc/crowds.py`). In a first join no host knows another, so each needs one handshake. A host of a large launch sends one byte between the greeting and TLS, and the server takes four such handshakes in a pass.
We rejected spreading the calls over a fixed time, which delays the spare hosts of every restart, and short first tries, whose abandoned handshakes are wasted just when the leader is busy.

**In a bucket each host still has a handshake for each launch,** since it finds out for itself whether the coordinator answers, and fetches each new leader's token. A hail and its knock now share a connection, and a host asks its last combiner only once it has the token.
With 512 hosts that lost a rack and the leader, those two took the new leader's CPU for the join from 4.6 to 3.0 s, and its connections from about 2,000 to about 1,100.

## The leader's part in a restore

- **Combiners keep the header, the pages and the owners** (`agent/group/pages.py`). A request no longer lingers for 0.2 s to be batched. Each run of 64 pages has one combiner as its home, so a page leaves the leader once.
  We chose that over reading from storage, since a held snapshot has no stored manifest, and a bucket adds its latency to each of a restore's three rounds of pages.
- **`Progress` and the waits for the watermark merge** into one request a group (`agent/group/restoring.py`).
- **A group's demands wait together, and all waits end at the same moments.** Hosts that first asked at different times thus come back in one batch.

| For 3,072 readers before, and 1,536 afterwards | Before | After |
|---|--:|--:|
| Requests for the header, for each group | 20 | 1.3 |
| Bytes of pages out of the leader, for each host (kB) | 110 | 3.9 |

At a quarter of the size (`--writers 4096 --names 165000 --readers 3072`), the join and the restore cost the leader 39.3 s before and 8.3 s afterwards, and lasted 189 and 69 s. Most of either figure follows that time, which the hosts' crowded cores set.
That includes the merged watches and the cure of the pump's spinning, which we did not time apart. Another job's slowest answer fell from 0.45 to 0.03 s.

## What a restore's fixed cost was

**Every rank read rank 0's entry of the tree by itself.** Ranks that came more than 0.05 s apart each made a whole restore of that one value: the header, two rounds of pages, a `Locate`, and the same few nodes or the one holder.
With 48 hosts that was nine lookups a host in place of one, and three quarters of all requests to nodes. No host had its plan before 8 s of 21 had passed. Now a host makes such a read once, from its combiner, and repeats its answers (`agent/restore/asides.py`).

That is also our best guess for the idle 3.9 s on real machines. Two lookups in a row had nine requests that could each linger for 0.2 s, and a poll of the warm caches. We have not run there again.

**A host asked nearly every other for a little.** It made 266 requests to over 120 peers, since a request for whole blocks stayed within a section, and an even load needs every host to own something.
Now hosts form teams, and each member relays one column of the hot blocks to its team (`plan/restore/relays.py`). One request brings the blocks of many sections.

| The planner replayed for three of 384 hosts | Requests to owners and relays | Peers |
|---|--:|--:|
| Relaying whole partitions that have many readers | 215 to 232 | over 140 |
| Relaying the stretches that have many readers | 39 to 45 | 39 to 40 |

The first try failed because a partition mixes weights, which 192 hosts want, with slices of the optimizer, which few do. A relay also makes about 16 requests in its column.
It takes in its whole column, here 15 MB, of which it wants half, and nodes get more and smaller requests. So relays are only for restores whose replies would be under 1 MiB, from 32 hosts on.

| 256 ranks onto 384, 256 MiB, while sampled | Restore (s) | Agents' CPU (s) | Requests to nodes / to peers |
|---|--:|--:|--:|
| With the combiners' pages alone | 21.0 | 51.5 | 2,080 / 2,046 |
| Reads aside made once, and no import of `numpy.ma` or `numpy.random` | 15.9 | 37.6 | 511 / 2,085 |
| Relays, wide requests, and a cure of the pump's spinning on long messages | 16.0 | 34.9 | 1,017 / 1,460 |

So at 48 hosts relays gain nothing that shows. They are for the full count.

At the full count, one pair of runs on a quiet machine of 32 cores gave this. We did not time relays apart from the other changes there.

| 2,048 ranks onto 3,072, 2 GiB | 2f79ca70 | cfad3e46 |
|---|--:|--:|
| Restore (s) | 58.8 | 23.3 |
| The agents' CPU (s) | 1,423 | 466 |
| Requests to nodes | 19,260 | 6,007 |
| Storage read | 1.11 | 1.00 |

So it takes 0.4 of the time, but the old code took twice the 25 to 30 s of earlier releases and machines. On a machine whose host took cores away, cfad3e46 needed 32.7 and 28.7 s, and 37.2 s for rows as columns. The old code did not finish there.

Two thirds of the workers' CPU in such a restore prepares the next save, and we left that.

## What is left at the full size

These are single runs of cfad3e46 with servers, on 32 cores.

| Seconds | In all | The leader's CPU | Another job's slowest answer |
|---|--:|--:|--:|
| A first join of 16,384 ranks | 9.0 | 7.2 | 0.12 |
| A restart's join of 12,288 | 2.9 | 0.9 | 0.04 |
| Its restore | 128 | 21.6 | 0.08 |
| A join of 24,576, with 2,048 new hosts | 6.0 | 4.9 | 0.53 |
| A first join of 100,000 | 44 | 39 | 3.1 |

The aims were 6 s of CPU for a join and its restore, 30 s for the largest join, and 0.3 s for another job, so all three are missed.
The restore keeps the leader a sixth busy for as long as the hosts' shared cores make it last. At an eighth of the size, most of that was timers, the nodes' heartbeats and the benchmark's own probes. We have no profile at the full size.
A first join costs about 3 ms for each host of eight ranks. Our guess for the 3.1 s is that even accepting and greeting 12,500 hosts queues, since the line begins only after the greeting.
`fleet.py` could not start enough threads for 4,096 ranks on that machine, so it has no new figure.
