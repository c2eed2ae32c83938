# Are 512 nodes taken for down only because they share a machine?

`benchmarks/scale/real_size.py --disks 8` had marked live nodes down. We ran parts of it on 4 cores. Each process logged every pause of its event loop, with its own CPU time and its wait for a core.

| Run | Marked down | Pauses at that time |
|---|---|---|
| 168 nodes to a process, in an empty store | Hundreds, and a save failed | The nodes' processes stood still for up to 4.6 s. |
| 36 to a process, in an empty store | None in five saves | 2.2 s at most |
| 36 to a process, as a leader starts on 500 checkpoints | 134, since they had not called it yet | The leader stood still for 3.2 s, of which it waited 2.8 s for a core. |
| The five minutes after that | None | |

So each false verdict that we saw came with a lack of cores, and 500 checkpoints are not needed for one. The full store did not come to rest in that time, so we timed no save on it. Why those were 1.7 times slower is still open.

**One fault is the product's own.** With 500 checkpoints the leader paused five times for 1.7 to 2.2 s, all of it its own CPU time. That is longer than a standby waits.
The pauses were 45 to 80 s apart, and we have not found their cause.
