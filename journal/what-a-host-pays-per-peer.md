# What a host pays for each peer and request

**The problem.** On 3,072 ranks, the dense restore had become [a sixth slower than in 2346c71](where-a-restore-waits.md#the-full-count-against-the-release), and read the storage up to 1.13 times from nodes and 1.19 times from a folder.
An agent used 1.8 CPU seconds to deliver 87 MB. The planner, replayed for 384 hosts, gives each host 266 requests of about 384 KiB to 210 peers.

Runs at the full count had 32 cores, and used `shardline bench --model dense --writers 2048 --readers 3072 --size 2GiB --threads --saves 1`. Those with 48 and 96 hosts had an eighth and a quarter of the ranks and bytes, on four cores of a busy machine.

## The profile

Sampling gave a flat profile, with three fifths in Python itself and a fifth in the kernel. So we timed each step of the event loop, and grouped the steps by what their task had waited for. These are CPU milliseconds of one agent's loop, in single runs.

| | 48 hosts, 2346c71 | 48 hosts, 6a8171e8 | 96 hosts, 6a8171e8 | 96 hosts, afterwards |
|---|--:|--:|--:|--:|
| Connections and handshakes | 86 | 90 | 192 | 173 |
| Looking whether a peer is late | 11 | 28 | 87 | 15 |
| Asking and receiving, with keepalives | 30 | 43 | 107 | 156 |
| Serving, with keepalives | 21 | 31 | 73 | 61 |
| Waking and reading sockets | 49 | 59 | 140 | 121 |
| Workers, storage, planning and timers | 111 | 113 | 172 | 171 |
| **All** | 309 | 364 | 772 | 695 |
| Times that the agent woke | 690 | 712 | 1,682 | 1,217 |

In the last column a request has no task of its own, so its start and its end have moved from the first two rows to the third.

- **A connection costs 2.5 ms at its two ends,** which is more than a request. Each wake-up probably finds cold caches, since a dozen hosts share a core.
- **Waiting costs CPU.** With 96 hosts, requests waited up to 24 s for their owners' reads. Each woke its agent four times a second, twice as often as in the release, and both ends twice more for keepalives.
- **The workers had become slower too.** Those of one host took 0.49 s against 0.38, since preparing the next save now records the state's tree.

## Why storage was read again

**We had guessed that busy owners were gone around, and that was mostly wrong.** In three runs of 6a8171e8 at the full count, no host took a peer for silent, although they read 1.34, 1.01 and 1.04 times. One owner was left in the first, after it said that storage did not answer.

A folder with 96 hosts showed the cause. It was read 1.46 times, and 27 busy workers had been left behind for taking 10 s over one batch. Their owners had to read their blocks again. Now those 10 s count only while no worker of the host copies anything.
The same run then read 1.001 times, although 50 batches waited for 10 s or more. A worker that has really stopped soon blocks the window, so it is left behind about as early as before.
`test_a_busy_worker_is_not_left_behind_while_another_of_its_host_still_catches_up` read 1.8 times under the old rule. The release has that rule too, and read 1.17 times in one run below. We did not count such workers at the full count.

What remains is up to 2%, and comes with up to 180 more requests to nodes. We take those for parity that is asked for when a node lags.

Reading the code showed one way to lose a busy peer. The wait for its first word counted against it, and added up over its requests. An answer now clears that, and only slow sending adds up. No run showed this fault, so it has no measured gain.
An agent that says nothing for 2 s while a reader's link is idle still cannot be told from a paused one.

## What each change gains

| Change | By itself | Without it, at the full count: restore (s) | ... agents' CPU (s) | ... over the nodes' CPU |
|---|---|--:|--:|--:|
| None left out | | 38.3, 30.3 | 761, 605 | 55.1, 51.8 |
| Small partitions with the same readers get the same owners | 123 peers in place of 210, in the replay | 31.6 | 644 | 56.4 |
| One timer looks at all requests | 87 looks in place of about 650, with 96 hosts | 30.5 | 629 | 54.2 |
| An owner sends its keepalives together | 29 ms in place of 50 in the steps that wait for storage, likewise | 28.7 | 587 | 52.5 |
| No garbage collection while a worker prepares | 0.41 s in place of 0.49 for a host's workers, but the agents were as much faster in that run | 32.9 | 633 | 51.3 |

These are single runs of 79a9a83b. The first and the last had the same code and differ by a fifth, so **no one change shows beyond the noise at the full count.** The nodes do the same work each time, so the last column takes out some of the machine's drift.
The replay also lays a save out differently from a real one. With the demands of a real run on 48 hosts the peers fell from 33 to 27, and with 96 hosts an agent's accepted connections fell only from 73 to 69.

Other ways to deal out partitions were tried in the replay:

| | Requests | Peers | Busiest owner's memory / load, over the mean |
|---|--:|--:|--:|
| By load and memory alone | 267 | 210 | 1.35 / 1.28 |
| One partition for each host, in place of two | 212 | 189 | 1.51 / 1.41 |
| A team of owners for each set of declared replicas | 267 | 122 | 1.47 / 1.27 |
| An owner of other replicas counts as a quarter of a partition fuller | 267 | 138 | 1.35 / 1.27 |
| ... as a whole partition fuller | 267 | 135 | 1.51 / 1.72 |

We kept the quarter. But it did nothing in a real run, since a host with few runs does not report its replicas apart. So a sample of 63 hosts now tells who reads a partition. Partitions above 4 MiB are dealt out as before, since their bytes cost more than a connection.

## The result

Each pair of commits took turns three times, on a machine of its own. In the first sitting, the VM's host took cores away in all but the last pair.

| | Restore (s) | Agents' CPU (s) | Storage read | An agent's peak (MiB) |
|---|---|---|---|---|
| 6a8171e8 | 49.5, 44.8, 29.0 | 894, 812, 567 | 1.34, 1.01, 1.04 | |
| 8b95c152, which lacks the rule for workers | 37.9, 43.9, 24.2 | 709, 789, 503 | 1.02, 1.01, 1.00 | |
| 2346c71 | 43.0, 25.4, 27.1 | 806, 526, 560 | 1.17, 1.00, 1.00 | 119, 115, 113 |
| 267a0b8a | 32.8, 25.0, 27.7 | 669, 527, 581 | 1.00, 1.00, 1.00 | 127, 132, 142 |

**So the restore is level with the release again, and no faster.** What is left is spread over handshakes, requests and asyncio. Handshakes with less cryptography, or an event loop in C, would touch every connection, and were not tried.

## Rows as columns

The fully sharded model took 47.7 s on 9fd4eda, where the limit is 40, and was not timed again. Each of its 192 hosts makes 637 requests, of all the others, so no choice of owners saves a connection.
With 24 hosts, asking and serving took 183 of the loop's 408 ms, and handshakes 67. Replayed alone at the full count, a host's 634,000 pieces take 1.2 s: 0.31 to look up, 0.26 to plan and divide, 0.45 to pack, check and cut strips, and 0.13 for the workers' receipts.
That explains only a sixth of the 8 core seconds that a host had in that run. Partitions that reach across sections would make 384 requests. But a snapshot's holder would then own bytes that it lacks, so we left them.
