# Are 512 nodes taken for down only because they share a machine?

`benchmarks/scale/real_size.py --disks 8` had marked live nodes down. We ran parts of it on 4 cores. Each process logged every pause of its event loop, with its own CPU time and its wait for a core.

| Run | Marked down | Pauses at that time |
|---|---|---|
| 168 nodes to a process, in an empty store | Hundreds, and a save failed | The nodes' processes stood still for up to 4.6 s. |
| 36 to a process, in an empty store | None in five saves | 2.2 s at most |
| 36 to a process, as a leader starts on 500 checkpoints | 134, since they had not called it yet | The leader stood still for 3.2 s, of which it waited 2.8 s for a core. |
| The five minutes after that | None | |

So each false verdict that we saw came with a lack of cores, and 500 checkpoints are not needed for one. The full store did not come to rest in that time, so we timed no save on it. Why those were 1.7 times slower is still open.

## The leader's pauses

One fault was the product's own. With 500 checkpoints the leader paused five times for 1.7 to 2.2 s, all of it its own CPU time. That is longer than a standby waits.
We guessed that the timed collection of garbage walked too many live objects. The pauses were indeed collections, but of dead objects: each freed over half a million. Two faults made those.

- **Every connection that ended with an error left a cycle** of about 40 objects, and a client's hanging up is such an error. The connection kept the future, whose error kept the frames, which kept the connection. It now lets go of the future.
- **Nodes connected anew for many of their heartbeats.** A node closed all its connections that had been idle for a second, which was meant for those of a rebuild. With over 256 nodes, its heartbeats are further apart than that. They now have connections of their own.

| One run each, on 4 cores | A collection's CPU (s) | Objects freed |
|---|--:|--:|
| Before, a minute or more after the last | 1.25 and 1.45 | 524,000 and 569,000 |
| Without the cycle | 0.12 to 0.17 | 22 to 335 |

The timer waits longer after a slow collection, so the second row's were only half a minute apart. In that run the leader still had 1,124 new sockets after 15 s, which led us to the second fault. We did not time its cure, or the saves on the full store.
