# A restart at the real size

## The question for many machines

How long do 16,384 ranks with real agents on separate machines, which connect at once over real round trips, need to resume on another split after they lose a rack and the leader at peak load? Is every byte right?
[The last answer](real-bytes-at-the-full-count.md#the-cures) was 26 s until the first byte, 70 s until the slowest had resumed, and 25 s for the first snapshot after that. The aims are 6, 20 and 6 s.

Since then plans are stored, combiners merge and keep pages, hosts relay hot blocks, links are encrypted, and hosts [leave a silent leader](leaving-a-silent-leader.md) sooner. None of that has met 4,096 real agents.
One machine has neither the memory nor the threads for them, and `benchmarks.scale` moves no byte. The smallest cluster that holds them is that of the last run, which also lets us compare: 128 machines of 4 cores for the hosts, and a few for the store.

## Who made the threads

`fleet.py` with 4,096 ranks on one machine had died with "can't start new thread". That machine's `kernel.pid_max` is 32,768. We counted the threads of a run with 128 ranks.

| Threads | Whose | Each | For 4,096 ranks on 512 hosts |
|---|---|--:|--:|
| A rank's copies, calls and link | The product's | 3 | 12,288 |
| One for each further arena, idle once it has touched the pages | The product's | 2 | 8,192 |
| The rank itself, and its process | The benchmark's | 1.1 | 4,608 |
| The ranks of the next launch, which only wait | The benchmark's | 1.1 | 3,456 |
| An agent | The product's | 11 to 14 | about 6,000 |

That makes 34,500, so both made them. `--no-threads` would save none, since a process counts as a thread does. An arena's thread now ends with its touch, and the next launch starts none until it joins. That leaves about 23,000.
We counted 6,302 at the peak of a run with 1,024 ranks on 64 hosts, which was the moment at which the further arenas were being touched. With 4 ranks a host, 4,096 ranks still come close to that limit.

## The constructor's 20 ms

We profiled an agent over 20 launches of 8 ranks, at 2f79ca70 and at the newest code. The largest new cost was the first allowance of memory. Before it admitted a rank, the agent read the host's free memory and its cgroups twice, and a host's ranks waited for that in turn.
That took 2.2 ms a rank under the profiler, so 9 ms for the last of four. Now the ranks that are admitted together share one look. The rest is spread thinly: 0.6 ms of each worker's own CPU, 0.2 ms a rank for its tie, and 1 ms a launch for following the footing.
The machine was too busy to show the gain on a clock: the slowest of 16 ranks took 91 to 137 ms at 2f79ca70, and 122 to 168 ms before the cure.

`benchmarks.scale.headroom` also seemed to have become three to seven times slower. That was the benchmark. Its hosts had made-up addresses, so each failed to reach two combiners and then called the leader itself. They now listen. Its join is still a first join, with a handshake for each host.

## A second question

In the first run the join took 35 s, but the leader's machine was losing most of its time to the hypervisor. How much of that join is ours, and does it go away if the line for handshakes moves faster? One machine has too few real agents to fill that line.
