# Are 512 nodes taken for down only because they share a machine?

`benchmarks/scale/real_size.py --disks 8` had marked live nodes down. We ran parts of it on 4 cores. Each process logged every pause of its event loop, with its own CPU time and its wait for a core.

| Run | Marked down | Pauses at that time |
|---|---|---|
| 168 nodes to a process, in an empty store | Hundreds, and a save failed | The nodes' processes stood still for up to 4.6 s. |
| 36 to a process, in an empty store | None in five saves | 2.2 s at most |
| 36 to a process, as a leader starts on 500 checkpoints | 134, since they had not called it yet | The leader stood still for 3.2 s, of which it waited 2.8 s for a core. |
| The five minutes after that | None | |

So each false verdict that we saw came with a lack of cores, and 500 checkpoints are not needed for one. The full store did not come to rest in that time, so we timed no save on it.

## The leader's pauses

One fault was the product's own. With 500 checkpoints the leader paused five times for 1.7 to 2.2 s, all of it its own CPU time. That is longer than a standby waits.
We guessed that the timed collection of garbage walked too many live objects. The pauses were indeed collections, but of dead objects: each freed over half a million. Two faults made those.

- **Every connection that ended with an error left a cycle** of about 40 objects, and a client's hanging up is such an error. The connection kept the future, whose error kept the frames, which kept the connection. It now lets go of the future.
- **Nodes connected anew for many of their heartbeats.** A node closed all its connections that had been idle for a second, which was meant for those of a rebuild. With over 256 nodes, its heartbeats are further apart than that. They now have connections of their own.

| One run each, on 4 cores | A collection's CPU (s) | Objects freed |
|---|--:|--:|
| Before, a minute or more after the last | 1.25 and 1.45 | 524,000 and 569,000 |
| Without the cycle | 0.12 to 0.17 | 22 to 335 |

The timer waits longer after a slow collection, so the second row's were only half a minute apart. In that run the leader still had 1,124 new sockets after 15 s, which led us to the second fault. We did not time its cure by itself.

## Saves on the full store

On f899b7d, with 8 cores and 63 nodes to a process, a save on the full store had taken 1.7 times as long as on the empty one. The benchmark now also counts the nodes' CPU.
These are runs of `python -m benchmarks.scale.real_size --disks 8 --processes 24 --no-whole` on 697a2c92, with 32 cores and 21 nodes to a process. Each figure is the median of three saves. In the first run, the VM often waited for its host.

| Empty / full | The first run | The second | 128 nodes and 512 writers, on 4 cores |
|---|--:|--:|--:|
| A save (s) | 9.47 / 8.13 | 7.65 / 7.90 | 6.68 / 5.51 |
| ... the leader's CPU (s) | 5.68 / 5.04 | 4.23 / 5.03 | 1.44 / 1.20 |
| ... all nodes' CPU (s) | 93 / 102 | 85 / 101 | 11.5 / 12.1 |
| Cores that the leader uses at rest | 0.43 / 0.45 | 0.37 / 0.36 | 0.17 / 0.28 |
| ... and all nodes | 1.29 / 2.22 | 1.21 / 1.68 | 0.57 / 1.54 |

**So a save takes 0.86 and 1.03 times as long on the full store, and no node was marked down in either run.**

The last column ran under a profiler, which showed what a full store adds. At each poll a node looks at the folder of every run, and at those of 64 saves in turn. That is some 85 system calls, and costs it 0.1 to 0.8% of a core. More checkpoints would not add to it.
But in the benchmark a save waits for the nodes' processes, in each of which dozens of nodes make those calls and contend for one GIL. So we put the 1.7 down to crowding, and perhaps to the pauses above. We did not repeat the run with 63 nodes to a process, and cannot divide it between the two.
We changed nothing in the nodes, since looking at fewer folders would find lost files later.
