# The agent's buffers beside a restart

## The problem

`python -m benchmarks.tenant --rows crash --megabytes 900 --faster 25` got an agent killed with 1.65 GB of its own, on a host with about 180 MB to spare. I ran it again and read the agents' `smaps` ten times a second. It failed the same way: within four seconds of the crash one agent had 48 buffers of 33 MiB, which are those that obstore sends from.

1. [A transfer takes its width from the free memory](buffers-and-free-memory.md). A rescue begins when the workers are dead, so all their memory looked free, and it took ten lanes.
2. That explains about 30 buffers, and there were 48. The bound was on each upload. But the requests of one that is cancelled go on and keep their buffers, and a host may upload a mirror too. I did not find out which of the two it was.

The same trace showed two smaller things.

3. A holder served its peers from eight buffers whatever was free, and a part on the disk takes as much again for the reads.
4. Each thread that had ever read an arena on the disk kept 2 MiB in malloc. That was 30 MiB of an agent's 100.

## The rules

**Buffers take only what the workers left when they last staged,** less their dips. The agent looks at each staging, when the ranks are surely alive and have their arenas. It goes by the lower of each rank's last two figures, since a rank may die just after its call. A dead launch counts for as long as the agent has work of it.

**The bound is on a bucket's buffers, and not on its uploads.** A piece waits until one is free, or until one more fits in half of what is spare. That is asked for each piece, so an upload narrows when the trainer grows. It replaces the rule that chose one or two requests for each object.

The pool for peers takes its width when it begins to fill, and the threads' scratch is a mapping that goes back at once.

## What was not built

| Option | Why not |
|---|---|
| Count a dead worker's whole peak as a dip | While the new workers allocate, that memory is counted twice. A host with 25 GB to spare would rescue on one lane. |
| Keep the lowest figure that was ever seen | One tight moment would leave a job of weeks with one stream. Correcting it by the arenas needs the ranks' reports, which lag. |
| Go by the last look of the agent's reviews | A dying process frees its memory before its socket closes, so that look may be too high. |
| Bound the buffers by a fraction of the share | It slows small jobs that have plenty. |

## Measurements

Each is one run on four cores of an overloaded machine.

| The `crash` row | The agents' peak, MiB | Killed | The restore, s |
|---|--:|--:|--:|
| Before | 1,621 | 1 of 1 | |
| With the first three cured, and a third of the spare memory for pieces | 161, 145 | 0 of 2 | 39, 36 |

A third left room for one piece, so the link stood idle between pieces, and the rescue took about 23 s where the link allows 15. So they may take half.
The first rule alone is what `test_a_rescue_leaves_the_memory_of_dead_workers_to_their_restart` tests, on a folder. Without it the group keeps 620 MiB after the rescue, where the restart leaves 490.
