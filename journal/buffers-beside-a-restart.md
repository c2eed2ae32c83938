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
| With all of this page. The arenas were then on the disk, which left more to spare. | 350 | 0 of 2 | 22, 21 |

A third left room for one piece, so the link stood idle between pieces, and the rescue took about 23 s where the link allows 15. So they may take half.
The first rule alone is what `test_a_rescue_leaves_the_memory_of_dead_workers_to_their_restart` tests, on a folder. Without it the group keeps 620 MiB after the rescue, where the restart leaves 490.

A server that answers a part early, and then neither reads nor closes, makes obstore keep that buffer after its call has ended. A mock server showed that. With room for one piece, all later uploads would have waited for ever, so such a buffer no longer counts.

## Two agents under one limit

`--rows kills --ways one-limit --megabytes 268 --store folder`, with one job for each figure of free shares. The changes add up.

| Change | Killed | Failed | Ended |
|---|---|---|---|
| The rules above, but for the scratch | 1.2 | | 1.25 |
| The scratch goes back | 1.2, 1.18 | 1.22 | |
| Lanes leave the reserve, the mirrors' pool follows the memory, and misplaced arenas go to the disk | 1.2 | | 1.18, 1.22 |
| A first arena leaves room for buffers, and the footing stays down | | | 1.2, 1.25, 1.3 |

I had expected buffers to be at fault, and they were the lesser part. The kernel's report had the agents at 45 MiB each beyond their start, and 21 MiB of its own, where the arenas had left 102.

- The allowance of the join was out of date, since the memory had gone after it. A rank's own check left only the reserve. Now that allowance also names the buffers, and a rank that cannot leave them asks the agent. Later allowances do not name them, since the agent may have taken those buffers by then.
- Both agents saw the shortage and chose the disk, but the first arenas stayed until a later snapshot was held. They are now written and yielded.
- Once those had gone, both agents found room, rose to arenas in memory, and took it twice. That was the third row's kill. A host whose first arenas did not fit now stays on the disk.
- **The job that failed had no kill.** Its `commit` had waited for the third arena, the footing then changed to two, and the save was skipped. The room that it has waited for is now kept for it. This may be what ended [two earlier jobs that left no log](timing-the-tenant-and-the-leader.md#the-tenant).

An agent still cannot count the others under its limit, so nothing guarantees room for all their buffers.

## What is left

`--rows kills --megabytes 600 --store folder --free 0.2 1.05 2.3 --ways snapshot growth` ran with the first rules alone. No job with plain snapshots was killed, and two of three with a growing trainer were. With all of this page, only the job with 2.3 shares was.

- With 0.2 shares the trainer leaves 57 MiB, which is about what one lane from the disk to a folder takes. So it may still be killed.
- With 2.3 the footing fell to one arena in time. But both arenas had snapshots that waited for an overloaded disk. Only giving one of them up would free it, and that is not built.

## The restart after an eviction

The `evicted` row [once took 77 s](the-local-disk.md#measurements), and we suspected a wait for hosts that had stopped with all committed. With the same options it took 15.2 s, with no step redone, where the target is about 22.
The notice came before step 4 was held, so step 3 was committed first. The two commits ended 12.7 and 25.5 s after the notice, just as the pods did. If the second loses that race, the hosts die with a snapshot that is not committed, and a restart owes them their minute. So nothing was changed.
