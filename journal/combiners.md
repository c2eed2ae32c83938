# One agent of each group calls the leader

> **Replaced in part.** A combiner no longer only batches. It [merges its hosts' news](summaries.md) and [keeps a restore's pages](joins-and-restores-at-size.md), and a new leader [reads a stored plan](stored-plans.md).

## The problem

Each host kept three connections to the leader, and made four calls for a snapshot. With the leader's scans of all parts in every round, that was about 1 ms of its CPU a host. At 4,096 hosts the aim of 0.25 s leaves 0.06 ms. And 25,000 hosts need more descriptors than a process usually has.

## The design

The hosts of each 256 ranks form a group. One of their agents, the combiner, gathers their requests by type, and sends a batch as soon as every host has asked, or after 0.2 s. The leader takes the batch apart, so no rule of a launch knows of groups. A launch of one group makes no further call.

- **A combiner keeps nothing.** A first design had it cache the view and report for its hosts on a timer. But the rules tell a live host from a dead one by the leader's own clock, which each `Watch` repeats. A batch of whole `Watch` requests keeps those proofs as they are.
- **Groups go by rank, and not by rack.** Racks may have no names, and 256 racks of 16 hosts would spend the whole budget on their calls alone.
- **The leader appoints the first host that asks.** A list of deputies would spare it some handshakes. But each dead deputy costs a timeout, and after 10 s of silence a host's mirrors are given up. So a host goes to the leader after one timeout, and speaks for itself after two combiners in a row are out of its reach. Every 30 s a combiner asks whether it is still the one, which joins split groups again.
- **Hosts do not go to the leader when their combiner says that it has lost it.** At each change of leader, all of them would. The combiner asks one host a second to take over.
- **A restart asks its last combiner first,** so only new hosts and the combiners connect to the leader.
- **A status leaves out what this leader has acknowledged** (`agent/abridging.py`). The leader refuses such a status from an agent that it does not know, or that another has replaced meanwhile.

## What each change gained

These are single runs of `python -m benchmarks.scale --writers 4096 --model fsdp --names 30`, which has 1,024 hosts, on five cores of an overloaded machine. Each row adds to the one above.

| | The leader's CPU for a snapshot (s) | ... beyond its CPU at rest | At rest (s/s) |
|---|--:|--:|--:|
| Before | 0.98 to 1.30 | 0.68 to 0.90 | 0.23 |
| Batches | 0.78 to 0.99 | 0.61 to 0.80 | 0.11 |
| Abridged statuses | 0.56 to 0.68 | 0.42 to 0.50 | 0.11 |
| Rounds that look only at the parts that have changed, and partners that are chosen once | 0.34 to 0.39 | 0.21 to 0.26 | 0.10 |
| No scan while no host is silent or replaced | 0.33 | 0.23 | 0.09 |

I had expected most from the batches. But half of what they left was the leader's own rounds, which had simply run less often while it was busy with calls.

## What failed

- The leader first served the requests of a batch one after the other. Each `Locate` can wait a second for the poll of the warm caches, so a restore took 82 s. Requests that may wait now do so side by side.
- At first only combiners sent heartbeats. Hosts that could not reach the leader then had no combiner, the standby counted none of them, and it never took over. The simulator found that in 2 of its first 40 seeds with groups. A host that has had no answer for 10 s now counts itself.

One seed in five of the simulator has groups of two or three ranks, and `simulation/cases/test_groups.py` has the scripted cases.

## The leader's bookkeeping

The leader was sampled through a whole run on 1,024 hosts. Of 4,649 samples, its rounds had 674, statuses 597, watches 322 and decoding 250. No line had more than 5%. So there were three changes:

- **A new leader holds snapshots with no plan.** A plan depends only on the layouts, and each host keeps its share. Hosts go on sending tallies until a leader with a plan says otherwise. If all are for just these layouts and cancel, the snapshot has passed the same comparison as before. Anything else waits for the plan, which is made in the background. Until then no commit opens, and no mirror counts as late, since the parts' sizes are unknown.
- **A round looks only at hosts with news or trouble.** The late mirrors, the unreported parts, and the agents that are replaced or cut off are kept as sets.
- **A group's statuses and watches are booked at once,** with one look at the record, and one group's statuses in each pass of the event loop.

These are three alternating runs each of `python -m benchmarks.scale --rest-seconds 3 --commits 2 --snapshots 3 --readers 0`, with 4,096 hosts on 32 cores.

| Seconds: median (range) | 165755f8 | 9633c94e | Limit |
|---|--:|--:|--:|
| The leader dies, until held | 19.8 (19.1 to 28.1) | 7.1 (6.6 to 7.4) | 15 |
| The leader's CPU for a snapshot | 1.08 (0.93 to 1.27) | 0.73 (0.61 to 2.07) | 0.25 |
| From the last copy until held | 1.12 (1.02 to 1.36) | 0.83 (0.69 to 1.11) | 1 |
| The leader's CPU for a later commit | 1.53 (1.26 to 1.74) | 1.29 (1.09 to 1.38) | 1 |
| Another job's slowest answer in a snapshot | 0.21 (0.16 to 0.32) | 0.06 (0.02 to 1.11) | 0.5 |
| ... in a first commit | 0.49 (0.41 to 0.55) | 0.36 (0.34 to 0.54) | 0.5 |
| ... in a first start | 3.9 (3.5 to 4.6) | 4.5 (3.0 to 4.9) | 0.5 |
| The slowest heartbeat in a first start | 0.31 (0.29 to 0.43) | 0.36 (0.26 to 0.61) | 0.3 |

In one snapshot of the nine, the new code stood still for 1.1 s, and so did its heartbeat. The other eight cost at most 0.96 s. I suspect the timed collection of garbage, but have not shown it.

The first change acts only under a new leader, and accounts for the first row. The other two were timed only together, and share the other gains.

Two tries failed:

- At first a batch waited for its pass without a bound. A first start then took 36 to 64 s in place of 10 to 14, and in two runs of three the standby seems to have taken over. Passes are slow while thousands of hosts connect, so the batches probably timed out. They now wait 0.2 s at most.
- At first a commit still awaited the plan in the launch's loop, and the leader's death cost 18 s in the one valid run. In this benchmark a commit is usually open at that moment.

I did not build combiners that merge equal reports, which [came later](summaries.md). Hardly any are equal, since each has its own layout, tally, seal and workers' silences, and the rules need those for each host.

## A first join that collapsed

A first join of 100,000 ranks had taken 38 s on one machine, and [four minutes](#100000-ranks) on one half as fast. On 4 cores the hosts arrive too slowly to show that. So we had both coordinators share a core with three busy loops for 75 s, which left the leader about a tenth of it.
Then 2,048 hosts of 8 ranks joined, which takes 15 s without the loops. Each row is one run, and adds to the one above.

| | The join (s) | The leader's CPU (s) | Connections greeted | Statuses | Batches of watches | The slowest heartbeat / other job (s) |
|---|--:|--:|--:|--:|--:|--:|
| 6a8171e8 | 86, after the loops | 11.1 | 28,746 | 18,169 | 3,807 | 1.3 / 14.3 |
| Whole batches, and rarer questions | 84, after the loops | 9.6 | 26,599 | 5,768 | 2,119 | 1.1 / 10.5 |
| No greeting for a client that has gone | 64 | 6.5 | 6,861 | 6,736 | 3,041 | 1.9 / 6.4 |
| Not kept: 16 new connections in a pass, and not 64 | 74 | 7.3 | 5,130 | 4,957 | 3,157 | 0.9 / 4.6 |

- **The leader greeted clients that had given up.** A host waits 3 s in the kernel's queue, and then connects anew. The leader still gave each old connection a task, keys and a greeting, so the queue stayed long, and it greeted 14 for each host. Now it peeks at a new connection, and closes one that has ended.
- **Every waiting host asked every 5 s who was absent,** with a whole status, at about 0.2 ms each. By arithmetic, 12,500 hosts take half of a core that way. Only the error at the deadline needs the answer, so a host now asks when half of its remaining time has passed. By itself, that cut the statuses of an undisturbed join of 1,024 hosts from 3,224 to about 2,150.
- **A group's watches went in two batches.** The combiner's own host asked again before the others had been handed their answers, so it did not wait for them, and the group stayed split. A batch of watches now waits for every host.
  By itself, at 1,024 hosts, that cut the batches from 198 to 96 at rest, and from 686 to 161 in a first join. That join cost the leader 2.1 s without it, and 1.4 to 1.8 s in three runs with it. At rest and in snapshots the gain was within the noise.

Fewer connections in a pass halved the slowest heartbeat in each of three pairs of runs. But the join took longer in each, and the nodes and agents share that number, so we left it. With four busy loops no version joined before they ended, so a slow enough leader still falls behind.
Hosts that have timed out then add to its work, since they call through the standby and send their own heartbeats.

## Other tries on the leader

These are single runs with 1,024 hosts on 4 cores, unless a row says otherwise.

| Try | Result |
|---|---|
| **A connection lets go of its last request and reply.** | Kept. A collection of garbage walks 30,000 objects after a restore in place of 41,000, and 32,000 after a snapshot in place of 41,000. It takes about 0.02 s either way at this size. |
| Look for cycles that snapshots leave | There are none. The 52,000 objects that seemed to be so were our own probe's. A launch that ends leaves one cycle, of 8 objects a host. |
| Name a checkpoint's holders once for all readers | A restore cost 3.5 s against 4.2. But the profile gives that code only 3%, so we took it for noise, and did not keep it. |
| Huge pages for the heap of the process that plans, at the full size | 11.1 s against 10.1, and 13.9 with Python's objects in that heap too. |
| **The benchmark's hosts plan their fetches in turn.** | Kept. A hundred hosts in one process had silenced their combiner for over 4 s, so 386 of 768 connected to the leader in a restore. Now none does. That is a change of measure, and no gain. |

## Against 6a8171e8

Both versions ran on one machine of 32 cores, with the benchmark as it is now. At a quarter of the size they took turns three times (`--writers 4096 --names 165000 --readers 3072 --commits 1 --no-faults`). At the full size each ran once, which takes six minutes.

| Seconds | A quarter: 6a8171e8 | 054b7f1c | Full: 6a8171e8 | 054b7f1c |
|---|--:|--:|--:|--:|
| The leader's CPU for the first join | 2.88, 2.98, 2.85 | 1.49, 1.48, 1.99 | 9.4 | 5.7 |
| ... for the first commit | 5.13, 3.07, 3.19 | 2.91, 2.96, 3.42 | 12.1 | 13.0 |
| ... for a later one | 0.33, 0.30, 0.37 | 0.33, 0.36, 0.32 | 1.16 to 1.34 | 1.33 to 1.39 |
| ... for a snapshot | 0.18 to 0.23 | 0.17 to 0.21 | 0.73 to 0.75 | 0.72 to 0.86 |
| ... to join and restore three quarters of the ranks | 3.35, 3.28, 3.30 | 3.03, 2.87, 2.79 | 2.3 + 38.4 | 1.2 + 36.0 |
| ... one and a half times the ranks | | | 13.5 + 32.6 | 4.5 + 27.4 |
| The slowest heartbeat | 0.18, 0.17, 0.22 | 0.14, 0.15, 0.16 | 0.36 | 0.24 |
| Another job's slowest answer | 0.98, 1.26, 0.88 | 0.36, 0.47, 1.16 | 4.46 | 1.90 |
| The leader dies, until held | | | 6.7 | 7.8 |

So joins cost about half as much, and restores a little less. Commits and snapshots gained nothing, and were about a tenth dearer in the one full run. The first commit's fall from the 29 s below is the machine's doing.

## What is left

These are earlier single runs of `python -m benchmarks.scale` on 32 cores. The first two shared their hardware with other tenants. The third ran under a profiler on a quicker machine, with no fault before its restores.

| Seconds | ff86a7c0 | dad630b0 | ff86a7c0, profiled | Limit |
|---|--:|--:|--:|--:|
| The leader's CPU for a snapshot | 1.0 | 0.77 to 0.90 | 0.81 | 0.25 |
| From the last copy until held | 1.07 to 1.27 | 0.88 to 1.11 | 0.92 | 1 |
| The leader's CPU for a later commit | 1.5 | 1.2 to 1.4 | 1.1 | 1 |
| ... for the first | 25 | 29 | 15 | 10 |
| ... to join 12,288 ranks, and for their restore | 2.3 + 40 | 2.7 + 38 | 1.6 + 27 | 3 |
| ... to join 24,576, and for their restore | 12 + cut short | 12 + 34 | 5.5 + 17 | 3 |
| How long those two restores took | 153 | 152 and 89 | 93 and 50 | |
| The slowest heartbeat | 0.56 | 0.65 | 0.66 | 0.3 |
| The slowest answer to another job | 4.0 | 5.2 | 2.7 | 0.5 |

**A snapshot** costs 0.2 ms a host, three times the aim, and the wait until it is held is mostly that work. The leader's calls and connections grow with the groups, but it still books two statuses and two watches of each host.
Of about 200 samples on separate machines, its rounds had 34, the booking 32 and the decoding 15. To go further, a combiner would have to merge its hosts' parts into one, and the rules about holders, silence and slow mirrors would have to move into it.

**A later commit** has the same bookkeeping. Writing the manifest and its timeline added 7 of 24 samples.

**A first commit** is mostly [the child process that plans](660000-names.md#series). The leader itself had about 2.4 of the 15 s. Earlier runs took 12.7 to 21.5 s. Planning alone takes 10 s on one core, of which the kernel has 3. Its profile is flat: of 1,195 samples, the index had 210, cutting chunks 164, gathering rows 161, grouping copies 150 and unpacking 124.

**A restore** keeps the leader a third busy for as long as it lasts, and it lasts so long because each host needs up to 0.8 s on one of 30 shared cores. The leader's cost at rest explains a quarter to two fifths of its CPU.
The rest is flat. Of 488 samples, sending had 38, receiving 38, the watches 27, handshakes 27, the manifest 22, and the threads that assign owners 12. The benchmark's hosts plan sixteen at a time, so a combiner fetches the same pages for several batches.
Real hosts plan at the same moment, which should cost less. But the join and the assignment alone take most of the 3 s.

**Another job waits longest while thousands of hosts first connect,** since its new connection queues behind theirs. Handshakes had 92 of 515 samples, and the booking 40. Calls time out meanwhile, so the leader accepted 2.7 connections for each of 4,096 hosts, against 1.6 for each of 1,024.
Closing abandoned connections has shortened the wait, but each host still needs a handshake of about 1 ms. Spreading those calls would cure the wait, but would delay the spare hosts of every restart.

**The heartbeat** is slow in those joins and in the restores. The timed collection of garbage had 0.3 to 0.4 s in the profile of each, and nothing is answered during one. It kept its limit in the one full run of 054b7f1c, and the change of measure may account for part of that.

## 100,000 ranks

This is `python -m benchmarks.scale --writers 100000 --readers 100000 --model fsdp --names 30 --ranks-per-host 8 --commits 0 --snapshots 1 --no-faults`, which has 12,500 hosts and no bytes. One run on the quicker machine ended, with the source of ff86a7c0 and 1.2 GiB for the leader.

| Seconds | In all | The leader's CPU | The slowest heartbeat | Another job's slowest answer |
|---|--:|--:|--:|--:|
| The first join | 38 | 37 | 0.91 | 6.9 |
| The first commit | 12.8 | 10.8 | 0.39 | 0.62 |
| A snapshot | 5.5 | 4.3 | 0.56 | 1.1 |
| A restart's join | 24 | 18 | 0.59 | 4.9 |
| Its restore | 25 | 12.8 | 0.32 | 0.88 |

**On the slower machine the first join took 273 and 240 s,** with the leader and all cores busy, and our time limit then ended both runs. The second still committed, in 25 s. That machine is only half as fast, so most of that time is repeated work.
We first blamed a lack of ports, which did stop a run on the quicker machine, and gave each host an address of its own. The second slow run had that already. We later [reproduced such a collapse](#a-first-join-that-collapsed) with fewer hosts and a slowed leader, and removed three of its causes. We have not run 100,000 ranks since.

## A group at work

In a launch of more than 256 ranks, the hosts of each 256 form a *group*, and call the leader through one of their agents, the *combiner* (`agent/group/`). It sends their requests of one type as one batch.
The view, each page of a manifest and the answer to equal requests then cross the leader's link once for each group. The leader takes a batch apart (`coordinator/batches.py`), so its rules know only hosts.
A host that loses its combiner asks the leader, which appoints the first to ask. A combiner that loses the leader hands over to a host that still reaches it.
