# Where the time goes at the full count

## The question

2,048 workers on 256 hosts save a dense state to 64 nodes, and 3,072 workers resume it. One machine can run that count, but then all hosts share its cores and have no links, so it cannot say who waits for whom.
On many machines, how far is each phase from what the hardware allows, and is the rest work, a tail, or waiting?

**At 8150225a, a save takes 2.2 times its limit, a resume 2.4 to 2.5 times, and a snapshot 5.5 times.** While all machines are at work, the links are 63 to 100% full. Most of the rest is a tail from a few slow machines, whose work nobody takes over. Fixed costs are small beside these slow links, and would be the larger part beside real ones.

[A second run](#the-second-run), at 6d64cbb1, had slower machines and was stopped before it had resumed.

## The run

    python -m benchmarks.scale.fleet --dense --writers 2048 --readers 3072 --ranks-per-host 8 --hosts-per-rack 2 \
        --lose host --no-threads --snapshots 3 --nodes 64 --host-size 300MB --machines 197 --machine N --servers ...

This is one run, on 197 virtual machines with 1,294 cores. Each of the 64 nodes, two coordinators and three etcd members had its own. Each of the other 128 was a rack, with two writing hosts or three reading ones, and every rank was a process.
Both resumes delivered 1,244 GB, and every byte was right. Nothing hung or failed. A sampling profiler watched both coordinators, a node and two agents.

**The counts are the real ones, but the state is 77 GB, a 65th of 5 TB.** Weights are replicated, so a machine's writers and readers hold up to 17.5 GB of it, and their arenas 3.7 GB, in 32 GiB. 5 TB would take 1.4 TB a machine. An optimizer's piece is about 100 kB, which is still more than a block.
Hosts share machines because beyond 256 machines this network delays the first packet to each peer. Its traffic passes through tunnels that use the machines' cores, and processors differ up to twofold. A host's link is about a 40th of one of 25 Gbit/s, so it shrank roughly as the bytes did.

| GB/s: median, slowest | Machines | Cores | Copy | Read | Link | Disk write | Disk read |
|---|---|---|---|---|---|---|---|
| Hosts | 128 | 8 | 20.6 / 11.1 | 46.2 / 27.5 | 0.19 / 0.10 | 3.7 / 2.1 | 4.0 / 2.5 |
| Nodes | 64 | 4 | 25.6 / 14.0 | 36.0 / 20.7 | 0.27 / 0.19 | 3.8 / 2.9 | 4.2 / 2.1 |
| Leader | 1 | 4 | 29.4 / 29.4 | 39.5 / 39.5 | 0.25 / 0.25 | 4.1 / 4.1 | 3.8 / 3.8 |

## The table

A restart loses one host in the middle of a snapshot, and resumes from memory at once. The resume from the nodes has new agents and no page cache. The snapshot is the median one of four. The whole output, which lists every kind of request, is `benchmarks/results/fleet_dense.txt` at a03ba654.

| Seconds, unless it says otherwise | Join | First save | Snapshot | Later save | Resume from memory | Snapshot after it | Resume from nodes |
|---|---|---|---|---|---|---|---|
| **Took** | **1.9** | **15.1** | **19.3** | **12.4** | **133** | **23.4** | **130** |
| Limit |  | 5.7 | 3.5 | 5.7 | 53.7 | 3.6 | 53.7 |
| Took, over the limit |  | 2.6 | 5.5 | 2.2 | 2.5 | 6.5 | 2.4 |
| The limit counts | no bytes | a stall of 0.18, and 96.0 GB through the nodes' links | a stall of 0.18, and 625 MB through a link | a stall of 0.18, and 96.0 GB through the nodes' links | 10.1 GB through a link | a stall of 0.24, and 636 MB through a link | 10.1 GB through a link |
| Hosts have joined: half, 90%, last | 1.9 / 1.9 / 1.9 |  |  |  | 4.4 / 4.6 / 4.6 |  | 2.4 / 2.5 / 2.5 |
| Their stall is over: half, 90%, last |  | 0.17 / 0.23 / 0.30 | 0.17 / 0.22 / 0.34 | 0.17 / 0.22 / 0.31 |  | 0.25 / 0.30 / 0.40 |  |
| They ask for or send the first byte: half, 90%, last |  | 2.7 / 2.8 / 2.9 | 0.42 / 0.45 / 0.67 | 0.69 / 0.78 / 1.0 | 5.1 / 5.7 / 12.7 | 7.7 / 7.8 / 7.9 | 6.3 / 6.4 / 6.5 |
| **They are done**: half, 90%, last | 1.9 / 1.9 / 1.9 | 12.7 / 14.5 / 14.9 | 4.9 / 8.2 / 19.3 | 10.4 / 11.8 / 12.2 | 96.3 / 101 / 133 | 12.8 / 14.7 / 23.4 | 77.2 / 96.1 / 130 |
| The tail | 0.013 | 0.37 | 11.2 | 0.33 | 32.2 | 8.7 | 34.3 |
| A `GetBlocks`: typical, slowest 1% |  |  |  |  | 0.33 / 11.5 |  | 0.38 / 9.4 |
| A `GetRecords`: typical, slowest 1% |  |  |  |  | 0.64 / 5.1 |  | 0.30 / 4.5 |
| A `PutFragment`: typical, slowest 1% |  | 3.1 / 8.6 |  | 3.1 / 8.1 | 2.0 / 12.6 |  |  |
| A rank's stall: typical, slowest 1% |  | 0.14 / 0.25 | 0.14 / 0.26 | 0.14 / 0.25 |  | 0.21 / 0.35 |  |
| A `PutMirror`: typical, slowest 1% |  |  | 3.7 / 10.9 |  |  | 4.1 / 12.0 |  |
| Hosts: % computing, sending, disk, waiting | 29 / 0 / 0 / 71 | 6 / 23 / 0 / 71 | 6 / 46 / 0 / 48 | 7 / 29 / 0 / 64 | 3 / 71 / 0 / 26 | 10 / 26 / 0 / 64 | 4 / 68 / 0 / 28 |
| ... they wait for (%) | the leader 50, no request 18, the other hosts 3 | a node's answer 36, the leader 18, the other hosts 12 | the other hosts 31, bytes to or from a partner 14, the leader 3 | a node's answer 41, the other hosts 11, the leader 6 | bytes to or from a peer 11, the other hosts 5, the leader 5 | the leader 47, the other hosts 10, bytes to or from a partner 7 | the other hosts 14, bytes to or from a peer 6, the leader 5 |
| ... their cores in use (%) | 13 | 10 | 20 | 12 | 31 | 19 | 31 |
| ... a machine's CPU seconds in all: workers, agents | 0.46 / 0.64 | 1.6 / 5.0 | 1.6 / 4.5 | 1.5 / 4.6 | 8.5 / 93.2 | 6.1 / 8.7 | 8.0 / 88.6 |
| Nodes: % computing, sending, disk, waiting | 3 / 0 / 0 / 97 | 10 / 31 / 0 / 59 | 3 / 0 / 0 / 97 | 11 / 37 / 0 / 51 | 12 / 7 / 0 / 80 | 4 / 0 / 1 / 95 | 6 / 3 / 0 / 90 |
| Leader: % computing, sending, disk, waiting | 47 / 0 / 0 / 53 | 26 / 0 / 0 / 74 | 26 / 0 / 0 / 74 | 27 / 0 / 0 / 73 | 36 / 0 / 0 / 64 | 34 / 0 / 0 / 66 | 33 / 0 / 0 / 67 |
| Hosts' first half, last tenth, last: done | 1.9 / 1.9 / 1.9 | 10.9 / 14.7 / 14.9 | 4.5 / 10.9 / 19.3 | 8.9 / 12.0 / 12.2 | 87.0 / 107 / 133 | 12.4 / 17.2 / 23.4 | 70.9 / 112 / 130 |
| Hosts' first half, last tenth, last: MB moved | 0 / 0 / 0 | 374 / 378 / 398 | 299 / 326 / 552 | 373 / 372 / 382 | 3,624 / 3,700 / 4,046 | 199 / 217 / 230 | 3,550 / 3,573 / 3,932 |
| Hosts' first half, last tenth, last: requests given up | 0 / 0 / 0 | 0.15 / 0.15 / 0 | 0 / 0.50 / 1 | 0.008 / 0 / 0 | 3.6 / 3 / 13 | 0 / 0.59 / 7 | 4.2 / 2.9 / 0 |
| Hosts' first half, last tenth, last: link's MB/s | 191 / 187 / 208 | 196 / 184 / 175 | 192 / 183 / 189 | 191 / 192 / 184 | 191 / 180 / 199 | 188 / 183 / 192 | 192 / 179 / 124 |
| Hosts' first half, last tenth, last: % of CPU stolen | 0.18 / 2.7 / 10.3 | 0.44 / 2.0 / 0.13 | 0.69 / 9.9 / 44.0 | 1.4 / 2.1 / 10.5 | 2.5 / 14.6 / 35.2 | 0.76 / 7.6 / 32.8 | 2.1 / 9.7 / 42.0 |
| Nodes' first half, last tenth, last: have 98% of their bytes |  | 8.0 / 11.9 / 14.7 |  | 5.9 / 9.8 / 12.0 |  |  |  |
| Nodes' first half, last tenth, last: MB |  | 1,515 / 1,498 / 1,438 |  | 1,535 / 1,535 / 1,530 |  |  |  |
| Nodes' first half, last tenth, last: % of CPU stolen |  | 0.47 / 19.5 / 32.5 |  | 0.58 / 19.7 / 35.0 |  |  |  |

### How it is counted

- **The rates** were measured just before the job, on all machines at once. For the link, each machine sent to 16 others, and counted what it took in.
- **The limit** is the bytes of the busiest machine, or of all nodes with parity, at the median machine's rate. A stall's limit is to copy 625 MB and to read the rest of 7.4 GB, since replicas are compared. A join moves no bytes, so its limit is a few round trips of 2 ms.
- **A host is done** when its last request for bytes has ended. Its ranks may then have to wait for all others. The tail is from 90% to the last.
- **The shares** cover the time until 90% are done. Every 0.1 s each machine reads how much of its cores or of its busiest main thread, of its link and of its disk it has used. The tick counts for the fullest of them as far as that was used, and the rest is waiting. Time that the hypervisor stole counts as computing.
- **What a host waits for** comes from its agent's open requests, each of which the benchmark times. With no request for bytes open, it waits for the leader, or for the other hosts if it is done. The leader's answer may itself wait for other hosts. Requests that began before a phase are left out of it, as the first rescue's mostly are.

## Why the last ones were last

**They were on slow machines, and had about as much work as the others.** The hypervisor stole 33 to 44% of the last host's cores in both snapshots and both resumes, against 1 to 3% for the first half. Which machines those were changed from phase to phase, and their links had mostly been as fast as any when measured.

- **Snapshots.** All eight that ran to their end took 12 to 23 s, while half of the mirrors took 5 s. A part that is late goes to the next partner and is sent whole again, even if the sender was the slow one. The last host sent 552 MB for its 300.
- **Saves.** The nodes' links were full until 6 s. After 8.5 s, four nodes took in nearly all that still moved. They had lost 17 to 36% of their cores, and got as many bytes as the rest. Most hosts have a fragment on one of them, so this tail holds up the median host too, and the row for the tail hides it. Only 9 of 23,819 requests were given up.
- **Resumes.** From 20 to 70 s the hosts took in about 150 of their 189 MB/s. The last machine took in 40 MB/s, while it still served 106 or 124 MB/s to others. They went around it about 280 times in each resume. In the four warnings that we read, that was after 12 to 32 s, with three quarters of the reply there.

**The resume from memory was no faster than that from the nodes,** and its median host took 19 s longer. Two rescues put 206 GB through the same links. The restart had chosen step 9, which was held. Step 10 was only partly mirrored, but proved whole, and the leader committed it in the middle of the restore. So the job lost a step that it could have had, and paid for its upload.

## What to speed up

| | Seconds here | With faster links or more bytes |
|---|--:|---|
| A slow host goes on serving its partitions | 32 to 34 of a resume | Grows with the bytes |
| Rescues share the links with the resume from memory | Perhaps 19, by comparing the two resumes | Grows with the bytes |
| The slowest mirror | 11 of a snapshot | Grows with the bytes |
| Slow nodes get their full share | 4 of a save | Grows with the bytes |
| The leader plans a launch's first save while the hosts are idle | 2.0 for 2,048 ranks, and 7.2 for 3,072 | Stays |
| From the join until the nodes send, while hosts and nodes are idle. We did not trace it. | 3.9 | Stays |
| Starting the agents and joining | 1.9 to 2.4, and 4.4 beside a rescue | Stays |
| The stall, whose limit is five sixths the reading of replicas | 0.34 for the slowest rank | Grows with the bytes |

The leader's loop and the disks were never the limit. Agents spent 8 CPU seconds for each GB that they took in and passed on, which left two thirds of the cores idle here, and would not on a real link.

## What it cost, and what went wrong

The large run took 295 core-hours, of which 78 went to starting the machines and copying the programs. Two small clusters took 11. The first rehearsal hung in the benchmark itself: machine 0 sent two lines in a row, and the reader's buffer swallowed the second.
One TCP stream between two machines gave 60 to 90 MB/s, and eight gave twice that, so the link is measured with 16. A machine's first touch of a page ran at 0.4 GB/s, and a later one at 7 to 12, so we touched most of the memory before the run.

## The second run

Since the first run, a census chooses a restart's step, all links are encrypted, replicas are compared in one pass, and joins and restores have changed. What have those changes gained or cost at the full count, and does the job still resume with every byte right?
One machine cannot say, because the census waits for the slowest of hundreds of hosts, and encryption competes with the links for each machine's cores. The sizes are those of the first run, so that the tables can be compared.

**The run answers only a part of that. It was stopped 46 s into the resume from memory, so no byte of 6d64cbb1 has been checked at the full count.** Saves and snapshots took 2.2 to 2.5 times as long as before, on machines that lost far more of their CPU to the hypervisor. That used up the time for which we could hold them. Nothing had hung, both saves were committed, and all eight snapshots were held.
A rehearsal of the same product on 9 machines, from 64 ranks onto 96, lost a host and resumed from memory and from the nodes. Every byte of 6.6 GB was right both times, and no step was lost.

### The second table

This is one run, with the command and the sizes of the first. [The whole output](../benchmarks/results/fleet_dense.txt) lists every kind of request. Three nodes left no record when they were stopped. The limit of a save therefore counts 61 nodes, and would be about 6.0 s with all 64.

| Seconds, unless it says otherwise | Join | First save | Snapshot | Later save |
|---|---|---|---|---|
| **Took** | **2.1** | **33.8** | **47.3** | **31.2** |
| Limit |  | 6.3 | 3.5 | 6.3 |
| Took, over the limit |  | 5.4 | 13.6 | 5.0 |
| The limit counts | no bytes | a stall of 0.16, and 96.0 GB through the nodes' links | a stall of 0.16, and 625 MB through a link | a stall of 0.16, and 96.0 GB through the nodes' links |
| Hosts have joined: half, 90%, last | 2.0 / 2.1 / 2.1 |  |  |  |
| Their stall is over: half, 90%, last |  | 0.15 / 0.30 / 2.4 | 0.13 / 0.24 / 0.49 | 0.13 / 0.23 / 0.44 |
| They ask for or send the first byte: half, 90%, last |  | 5.3 / 5.4 / 6.2 | 0.89 / 1.0 / 1.3 | 0.94 / 1.1 / 1.6 |
| **They are done**: half, 90%, last | 2.1 / 2.1 / 2.1 | 28.0 / 31.8 / 33.2 | 11.3 / 22.7 / 47.1 | 24.1 / 29.3 / 30.6 |
| The tail | 0.031 | 1.3 | 24.4 | 1.2 |
| A rank's stall: typical, slowest 1% |  | 0.11 / 1.3 | 0.100 / 0.36 | 0.100 / 0.33 |
| A `PutFragment`: typical, slowest 1% |  | 3.9 / 20.6 |  | 4.1 / 20.6 |
| A `PutMirror`: typical, slowest 1% |  |  | 7.8 / 23.8 |  |
| Hosts: % computing, sending, disk, waiting | 17 / 0 / 0 / 83 | 9 / 10 / 0 / 81 | 24 / 9 / 0 / 67 | 10 / 11 / 0 / 79 |
| ... they wait for (%) | the leader 64, no request 17, the other hosts 3 | a node's answer 46, the leader 17, the other hosts 12 | the other hosts 40, bytes to or from a partner 23, the leader 3 | a node's answer 52, the other hosts 15, bytes to or from a node 6 |
| ... their cores in use (%) | 9 | 6 | 13 | 7 |
| ... a machine's CPU seconds in all: workers, agents | 0.44 / 0.21 | 1.4 / 5.5 | 1.3 / 12.6 | 1.1 / 5.1 |
| Nodes: % computing, sending, disk, waiting | 6 / 0 / 0 / 94 | 21 / 9 / 0 / 69 | 9 / 0 / 1 / 90 | 24 / 10 / 0 / 66 |
| Leader: % computing, sending, disk, waiting | 54 / 0 / 0 / 46 | 27 / 0 / 0 / 73 | 33 / 0 / 0 / 67 | 31 / 0 / 0 / 69 |
| Hosts' first half, last tenth, last: done | 2.0 / 2.1 / 2.1 | 23.9 / 32.5 / 33.2 | 7.8 / 32.5 / 47.1 | 19.3 / 30.0 / 30.6 |
| Hosts' first half, last tenth, last: MB moved | 0 / 0 / 0 | 374 / 377 / 388 | 299 / 373 / 311 | 374 / 372 / 381 |
| Hosts' first half, last tenth, last: requests given up | 0 / 0 / 0 | 0.86 / 0.81 / 1 | 0 / 6.8 / 15 | 0.62 / 0.58 / 1 |
| Hosts' first half, last tenth, last: link's MB/s | 198 / 190 / 72.6 | 199 / 175 / 134 | 194 / 185 / 284 | 196 / 176 / 248 |
| Hosts' first half, last tenth, last: % of CPU stolen | 1.9 / 6.7 / 31.5 | 3.5 / 9.2 / 9.8 | 4.7 / 27.8 / 51.1 | 4.3 / 7.2 / 4.1 |
| Nodes' first half, last tenth, last: have 98% of their bytes |  | 15.7 / 25.3 / 29.4 |  | 11.1 / 21.0 / 29.9 |
| Nodes' first half, last tenth, last: MB |  | 1,524 / 1,493 / 1,455 |  | 1,711 / 1,666 / 1,508 |
| Nodes' first half, last tenth, last: % of CPU stolen |  | 2.4 / 38.5 / 46.6 |  | 5.8 / 41.5 / 61.8 |

| GB/s: median, slowest | Machines | Cores | Copy | Read | Link | Disk write | Disk read |
|---|---|---|---|---|---|---|---|
| Hosts | 128 | 8 | 21.1 / 7.0 | 50.7 / 18.5 | 0.19 / 0.065 | 3.1 / 1.6 | 3.6 / 1.6 |
| Nodes | 61 | 4 | 20.1 / 10.0 | 37.3 / 18.5 | 0.26 / 0.062 | 3.2 / 1.5 | 3.5 / 1.8 |
| Leader | 1 | 4 | 26.9 / 26.9 | 46.7 / 46.7 | 0.31 / 0.31 | 3.7 / 3.7 | 3.8 / 3.8 |

### The machines were not the same

The median link measured 189 MB/s before both runs, so the limits hardly moved. But in the four snapshots, 59% of the hosts' machines lost a twentieth or more of their cores, against 14% in the first run. So we also compare machines that lost about as much. That is only a partial cure, since a quiet machine's partner may be a slow one.

| Medians in the four snapshots: first run / second | Under 1% stolen | 1 to 5% | 5 to 20% | Over 20% |
|---|---|---|---|---|
| Samples, each a machine in a snapshot | 327 / 42 | 115 / 169 | 60 / 218 | 10 / 83 |
| A host's mirror is done (s) | 4.8 / 7.1 | 5.1 / 7.8 | 7.1 / 11.3 | 17.4 / 21.5 |
| The CPU seconds of a machine's agents | 3.8 / 7.0 | 4.4 / 8.6 | 5.9 / 11.3 | 8.5 / 17.9 |
| ... and the same in the later save | 4.4 / 4.2 | 4.7 / 4.6 | 5.2 / 5.3 | 5.8 / 6.6 |
| A rank's stall (s) | 0.14 / 0.088 | 0.14 / 0.094 | 0.15 / 0.10 | 0.17 / 0.18 |

### What moved

No change was run by itself, so each cause here is a likely one and not a proven one.

- **The typical stall fell from 0.14 to 0.10 s,** in every snapshot and despite the slower machines. That fits the comparison of replicas in one pass. The job waits for its slowest rank, though, and that rose from 0.34 to 0.49 s.
- **A snapshot costs the agents about twice the CPU,** at every level of theft, while a save costs them what it did. Mirrors are now encrypted, and go in 16 pieces at once in place of 8. Snapshots also lasted longer, and an agent uses some CPU while it waits. We tried to time them with and without TLS on one machine, but it was overloaded, and all four tries ran out of time.
- **The restart asks for its first byte sooner,** census included: after 3.4 / 3.8 / 9.5 s for half, 90% and the last of the hosts, against 5.1 / 5.7 / 12.7 s. Its case was easier, since the last snapshot was already held when the host was lost. The logs do not say which step it chose.
- **A machine's agents use 0.21 CPU seconds in the join, against 0.64.** They now start without the command line. The join as a whole was no shorter.

### What is within the machines' noise

The join's 2.1 s against 1.9 is. So are the saves' 34 and 31 s against 15 and 12, the 5.3 s against 2.7 until the first save's first byte, and the slowest stalls: these runs cannot tell a cost of the changes from the theft. The same holds for how much of a snapshot's 47 s against 19 is ours. Within this run alone, snapshots took 33 to 52 s.
In the resume, agents on machines with under 5% stolen used 9.4 CPU seconds for each GB that they took in, against 8.1. That compares a resume's first 46 s with a whole one.

### What stands in the way

**A slow machine still sets the time of every phase that moves bytes, and nobody takes over enough of its work.**

| | The measurement |
|---|---|
| The slowest mirror | Half of the hosts are done after 11 s, and the last after 47 s. It lost 51% of its cores. In each of the eight snapshots, a machine's time correlates with its theft by 0.7 or more. |
| Slow nodes get their full share | The first half of the nodes have their bytes after 11 s, and the last after 30 s. It lost 62% of its cores, and still got 1.5 GB against their 1.7. Hosts wait for a node's answer 52% of the time. |
| The slowest reader | From 20 to 45 s, the median machine took in 103 MB/s and the slowest 18, against 140 and 35 before. When we stopped, they had 3.8 and 0.5 of about 10 GB. At that pace the slowest needed nine more minutes. |
| Slow hosts turn their peers away | Nine agents answered "this host gets no word from storage", and peers went around them 918 times in 20 s. Eight were on machines that lost 22 to 61% of their cores. The rule is older than the first run, which never met it. We do not know whether it helped or hurt. |
| A mirror's CPU | It doubled, as above. The next test is a few machines that run both commits in turn, and this one also with `SHARDLINE_TLS=off`. |

### What the second run cost, and what went wrong

It took 294 core-hours, and the rehearsal 3. We had allowed 350, which left room for a run only a fifth longer than the first. We stopped once the slowest readers' rates showed that the resume could not end within that.
The benchmark takes seven snapshots before it fails the job, and they used five minutes here. A repeat should take fewer, and should look at the stolen CPU in its first minute, since the measured rates did not show it in the median.
The rehearsal showed that the benchmark counted three bytes for each request that is read in place. That was fixed before the large run.
The warning that snapshots are held back is printed by every rank, in 77 different wordings. It came to 1,312 lines and 695 kB on one machine with 16 ranks.

## A run on one machine

`python -m benchmarks.scale.fleet --ranks-per-host 8 --hosts-per-rack 8 --snapshots 1` ran 4,096 ranks of bedeb0f4 on 32 cores. **It could not start a thread after the later save, and failed before any resume.** So it printed no limits, tails or shares, and these figures are from its log.

| Seconds | Join | First save | First snapshot | Three later ones | Later save |
|---|--:|--:|--:|--:|--:|
| Took | 16.3 | 12.4 | 7.5 | 2.1 to 2.4 | 8.5 |
| The slowest stall | | 1.4 | 0.71 | 0.47 to 0.55 | 0.63 |
| The leader's CPU | 2.2 | 4.0 | 0.43 | 0.17 to 0.21 | 1.1 |
