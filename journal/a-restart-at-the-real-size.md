# A restart at the real size

## The question for many machines

How long do 16,384 ranks with real agents on separate machines, which connect at once over real round trips, need to resume on another split after they lose a rack and the leader at peak load? Is every byte right?
[The last answer](real-bytes-at-the-full-count.md#the-cures) was 26 s until the first byte, 70 s until the slowest had resumed, and 25 s for the first snapshot after that. The aims are 6, 20 and 6 s.

Since then plans are stored, combiners merge and keep pages, hosts relay hot blocks, links are encrypted, and hosts [leave a silent leader](leaving-a-silent-leader.md) sooner. None of that has met 4,096 real agents.
One machine has neither the memory nor the threads for them, and `benchmarks.scale` moves no byte. The smallest cluster that holds them is that of the last run, which also lets us compare: 128 machines of 4 cores for the hosts, and a few for the store.

After the first run we asked a second question. Its join took 35 s on a leader that was losing most of its time to the hypervisor, so how much of that join is ours?

## The answer

**All three runs resumed, with no step lost and all 251 GB right. All three aims are missed.** The first run also restored 251 GB from the nodes on new agents, and that was right too.

    python -m benchmarks.scale.fleet --writers 16384 --host-size 9MiB --nodes 24 --snapshots 1 --machines 157 --machine N --servers ...

The source was c4f828c1. Runs 2 and 3 shared a second cluster and had `--no-cold`, and run 3 had `--seed 1`. The coordinators' machines had 8 cores in run 1, and then 4. A profiler sampled the coordinators and six agents in runs 1 and 3.
The machines were virtual, with round trips of at least 2 ms. Their traffic passed through tunnels that use their cores, and their processors can differ twofold. [The whole output](../benchmarks/results/fleet_experts.txt) lists every kind of request.

| Seconds from the failure, for 16,384 ranks onto 12,288 | b083ac3d | Run 1 | Run 2 | Run 3 | Aim |
|---|--:|--:|--:|--:|--:|
| The standby leads, to within a second | 4 | 5 | 3.5 | 3.5 | |
| The last rank has joined | 15 | 38.6 | 9.9 | 10.1 | |
| **The first request for bytes,** which is for rank 0's tree | 26 | **39.0** | **12.2** | **10.2** | 6 |
| ... for over 100 kB, among 96 hosts that we looked at | | 46 | 16 | 15 | |
| Half of the hosts have their bytes; 90% | | 75; 84 | 43; 49 | 46; 55 | |
| **The slowest rank has resumed** | 70.2 | **106.2** | **65.6** | **74.6** | 20 |
| ... in which the median machine's cores were full | about 29 | 23.1 | 24.0 | 23.5 | |
| ... and the rest | about 41 | 83.1 | 41.6 | 51.1 | |
| **The first snapshot after that,** from its call | 25.4 | **19.3** | **16.0** | **17.4** | 6 |
| ... in which the median machine's cores were full | | 2.5 | 2.2 | 2.4 | |
| The leader's CPU for the restart and the rescue | | 74 | 36 | 48 | |
| The cores that the leader's machine lost during the join | | 2 to 3.5 | 0.1 | 0.1 | |
| Readers went around a peer | 1,092 | about 1,000 | 813 | 1,666 | |

| Seconds, in the other phases | b083ac3d | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| Starting the agents and joining; the leader's CPU | 14.9 | 17.2; 13.2 | 15.7; 11.5 | 15.1; 10.9 |
| The first commit; the leader's CPU | 45.8 | 62.1; 22.5 | 24.4; 13.1 | 37.3; 14.3 |
| A later commit; the leader's CPU | | 30.9; 8.9 | 14.9; 4.3 | 21.1; 4.9 |
| From a snapshot's call until it is held | 1.6 to 2.4 | 2.5, 3.6 | 1.7, 2.7 | 2.5, 2.4 |
| ... the leader's CPU | | 0.83, 0.78 | 0.65, 0.69 | 0.62, 0.66 |
| The snapshot during which the leader is lost, until it is held | | 8.5 | 5.4 | 6.6 |
| ... from that loss until the next one is held, with the training between them | 9.7 | 18.1 | 10.9 | 13.4 |
| Joining and restoring from the nodes | | 106.5 | | |

So with a sound leader the fixed cost before the first request has fallen from 26 s to 10 or 12, and the whole is no faster than it was. The older figure of 26 s is when the hosts began to plan, so the row for 100 kB has no counterpart.

**The hosts' own cores were the limit for 24 s.** Full means that 85% of a machine's cores were in use or stolen. A machine had 24 readers and 8 more of the dead job's agents on 4 cores. They used 3.5 to 4.5 CPU seconds for each reader, in which it made 170 requests for 93 MB, served as many, and uploaded its part of the rescue.
A rehearsal with only 96 hosts, as crowded as these, needed 21.8 s, of which 13.1 were full. So 20 s cannot be shown at this density. The rest is not all ours either, since its tail comes from single machines that stayed full or lost their cores.

### Where run 2's 66 s went

| Until (s) | What the job waits for | In the leader's profile of run 3 |
|--:|---|---|
| 3.5 | The takeover. The combiners turn to the new leader at once. | |
| 10 | The leader is fully busy, and the hosts are idle. It takes whole statuses from 4,080 old hosts and 3,072 new ones. | Booking them 20%, watches 11%, decoding 9%, recording the hosts anew 9% |
| 16 | The census, the pin, the pages and the owners, each a round through the combiners. | |
| 21 | All hosts have their segments located at once, and a `Locate` takes 3 s. | `Loan.locate` 22% |
| 39 | The hosts' cores are full. | Watches 17%, TLS 15% |
| 49 | 90% are done, and the rescue has committed at 45. | |
| 66 | The tail, with nearly all machines idle. | |

### What stands in the way

- **The tail is a quarter of the time.** The last host of run 2 was on an idle machine. One reply of 1.9 MB took 47 s, from a machine that lost a third of its cores, and it never went around that peer. A reader of a snapshot waits for as long as bytes move. In run 3 the last five machines had lost 17 to 44% of their cores.
- **A slow leader makes the join collapse.** In run 1 its batches were overdue, so each combiner asked another host to take over, every second. Each of those needs a handshake, and the line (`rpc/crowds.py`) gives four in a pass of the loop, however long that lasts. About 1,000 calls waited there for 10 to 20 s, and with them the few hosts that really had no combiner.
  We read that chain from the code and the counts of requests. In runs 2 and 3 the join met no such wait. Taking more in a pass, or handing over less often, might cure it. We tried neither, since only a slowed leader could show the gain.
- **A new leader hears every host in full,** which takes 6 s. The aim needs summaries of a dead job's statuses and of a join, as a snapshot has.
- **The holders are worked out anew for each `Locate`.** For seconds the leader then answers later than a combiner waits, which starts more hand-overs.
- **The view goes to all hosts whenever it changes.** They passed 480,000 to 870,000 requests to their combiners in one restart.
- **When the rescue commits, owners turn readers away** with "The leader knows of no such segment", 168 and 279 times in runs 1 and 2. In run 2 that began in the second of the commit. We suppose that the reader names a segment in memory, and the leader then a stored one. It cost only time.
- **The restart's first snapshot waits 9 s for its plan,** or 13 in run 1, while the hosts are idle. Half are done 1.3 s later, and the last after 5 to 7 s more. The layouts are known at the restore, so the plan could be made beside it.
- **A paused coordinator stays first in the list of new agents.** In run 1's restore from the nodes, 10,004 calls to it failed after 3 s each, and the join took 41 s. That leader was short of time too.

The runs took 264 core-hours: 129 for run 1, 134 for runs 2 and 3, and 1 for the rehearsal.

## The rows of `benchmarks.scale`

**Every row still misses.** We did not run it again at the full size. The shares are of run 3's leader, unless they say otherwise, and they are rough, since a phase has only a few hundred samples.

| Row | The profile | What stands in the way |
|---|---|---|
| A snapshot | Flat: TLS 14%, following the mirrors 7%, the summaries 7%, and the loop's timers | A group sends four to six summaries and three watches for one snapshot, as its hosts stage at different times. |
| Until held | A mirror takes 0.17 s, and begins 1.2 s after the call. The slowest stall is 0.6 to 1.3 s on crowded cores. | Two rounds through the combiners, each of which may linger for 0.2 s. |
| A later commit | TLS 20%, asking etcd 6%, and the rest flat | It lasts 15 s or more, in which the leader serves polls. 1,600 to 2,400 summaries bring the reports. |
| The first commit | 9 s until the first byte, mostly in the process that plans | One core plans 660,000 names. |
| At rest, and another job | Not profiled again | [The nodes' polls and etcd](summaries.md#what-is-left), and the handshakes of a first join. |
| To join and restore | At a quarter of the size it was 1.1 s and 11.9 s, over 74 s: the calls 26%, the launch's loop 16%, TLS 7%, etcd 4% | The leader uses 0.16 cores for as long as the hosts' shared processes take, with the benchmark's probes. No function of the rules had 5%. |
| A new leader | At a quarter of the size a snapshot was held after 8.0 s. Serving calls was 30%, and handshakes 12% of the whole. | We did not see the 91 s again. Run 1's collapse is our best guess for it, since that run's machine lost a third of its time too. |

The one scan that stood out asked in every round whether a dead job's workers were failing. It was 4.5% at a quarter of the size, and 0.86 ms a round for 16,384 ranks. It now ends at once if a worker has left.

## The full count's restore on 1,536 ranks

It had gone from 12.2 to 18.9 s. We ran `shardline bench --model dense --threads --saves 1` on five cores of a busy machine. Every run is listed, in seconds.

| | 512 onto 384, 512 MiB | 1,024 onto 768, 1 GiB | ... the agents' CPU | ... requests to nodes |
|---|--:|--:|--:|--:|
| 267a0b8a, which has no TLS | 15.0 | 20.9, 35.9 | 70, 117 | 2,700 |
| 9ce13048 | 14.1 | 40.2, 43.4, 40.2 | 141, 153, 141 | 4,700 |
| ... with `SHARDLINE_TLS=off`, which still shakes hands | 13.6 | 37.1 | 130 | 4,600 |
| ... with no relays | | 34.1 | 120 | 2,700 |

**This does not trace it,** since the old code's two runs differ by more than the regression. Two causes are likely. Relays make 1.7 times the requests to nodes, and may cost a seventh at 96 hosts. And TLS, with its handshakes, was over a third of the samples in which an agent worked.
Relays may thus begin too early, at 32 hosts. We left that, since one noisy run cannot place a threshold. We did not time the last release here.

## Who made the threads

`fleet.py` with 4,096 ranks on one machine had died with "can't start new thread". That machine's `kernel.pid_max` is 32,768. We counted the threads of a run with 128 ranks.

| Threads | Whose | Each | For 4,096 ranks on 512 hosts |
|---|---|--:|--:|
| A rank's copies, calls and link | The product's | 3 | 12,288 |
| One for each further arena, idle once it has touched the pages | The product's | 2 | 8,192 |
| The rank itself, and its process | The benchmark's | 1.1 | 4,608 |
| The ranks of the next launch, which only wait | The benchmark's | 1.1 | 3,456 |
| An agent | The product's | 11 to 14 | about 6,000 |

That makes 34,500, so both made them. `--no-threads` would save none, since a process counts as a thread does. An arena's thread now ends with its touch, and the next launch starts none until it joins. By that count about 23,000 are left, and we have not run that size again.
We counted 6,302 at the peak of a run with 1,024 ranks on 64 hosts, which was the moment at which the further arenas were being touched. With 4 ranks a host, 4,096 ranks still come close to that limit.

## The constructor's 20 ms

We profiled an agent over 20 launches of 8 ranks, at 2f79ca70 and at the newest code. The largest new cost was the first allowance of memory. Before it admitted a rank, the agent read the host's free memory and its cgroups twice, and a host's ranks waited for that in turn.
That took 2.2 ms a rank under the profiler, so 9 ms for the last of four. Now the ranks that are admitted together share one look, and all four took 2.0 ms. The rest is spread thinly: 0.6 ms of each worker's own CPU, 0.2 ms a rank for its tie, and 1 ms a launch for following the footing.
The machine was too busy to show the gain on a clock: the slowest of 16 ranks took 91 to 137 ms at 2f79ca70, and 122 to 168 ms before the cure.

`benchmarks.scale.headroom` also seemed to have become three to seven times slower. That was the benchmark. Its hosts had made-up addresses, so each failed to reach two combiners and then called the leader itself. They now listen. Its join is still a first join, with a handshake for each host.
