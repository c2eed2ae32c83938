# Not waiting at all: overlapped copies and warm restores

> **Replaced in part.** Replicas are [hashed in full](comparing-in-one-pass.md) and not sampled, and a job with snapshots has [up to three arenas](a-footing.md).

## The copy

**Problem.** The stall was one plain copy of a worker's share: 0.08 s in the benchmark, and 0.8 s at real size. It cannot get much
shorter, but it can be hidden, since the forward and backward pass only reads the state.

The copy is one native call, so a Python thread can make it: it needs the GIL just before and just after. What is left in `save` is the walk
over the state, 1 ms for 340 tensors when the caches are warm. The slowest of 16 workers, `save` plus `wait_staged`, against a copy of 70 to 100 ms:

| | ms |
|---|---|
| A new thread for each copy | 6, 7, 11 |
| One thread that is kept | 6, 5, 4, 5 |

`Thread.start` waits until the new thread runs, on a machine where every core has just become busy. The samples that compare replicas are taken after the
copy, or it would begin 5 ms late, waiting for the GIL. Working out the addresses could move to the thread too. That would improve the figure and nothing
else, as it holds the GIL wherever it runs, so it stays.

**The outliers were the benchmark's.** One or two saves in five stalled for 0.1 to 0.36 of the copy, and I blamed scheduling, then the garbage collector. Printing each rank showed 2 to 4 ms in `save` and the rest
in `wait_staged`, always on a rank whose own plain copy had taken 22 to 34 ms, against 90 for the slowest. Its loop lasted twice its own, while the ratio was taken against the slowest. Every loop now lasts twice the slowest's.

Stores that bypass the cache took the blocking copy from 83 to 73 ms. The C library uses them only for one huge copy, and ours are 300 smaller ones.

**What went wrong.** Four versions of `save` were needed. Reviewers broke the first three with signals, which the history checker has none of.

| Version | How it broke |
|---|---|
| In flight from before the copy | `close()` in a handler waited for the frame that it had interrupted. |
| In flight from after it (016f7bd) | A `save` in a handler was not skipped: **step 1 committed with step 2's bytes**. |
| From before it, but waited for only once `save` has returned | Ctrl-C in the hand-over left 8 of 72 saves stuck. An overlapped save that raised went on copying. A handler's save during `prepare` had its pages zeroed. |
| Every copy, and all touching of pages, on the one thread | Kept. |

I kept patching the places where an exception could land. Python runs handlers only in the main thread, so the cure was to do none of this there.

## The restore

**Problem.** After the usual failure, five hosts in six still have the last save in their arenas, and hosts together have many times the store's bandwidth.

**How readers find it.** Agents could announce what they keep every second: 2,048 requests a second at the largest size, for ever, and a dead host stays listed
for a while. Instead the manifest names each segment's agent, and the leader asks them when a restore begins. Only that was built.

**A keeper is just a first home.** It gets the same request as any home. If its memory has gone, it reads from storage like one, so there is no new way to fail.

| Who asks the keeper | One host saves 512 MiB, and 24 want all of it |
|---|---|
| Every reader (5857c38) | The keeper sent 12.9 GB, and grew from 764 to 1,570 MiB. |
| Up to three readers; for more, the lot's home, once | It sends each block once, from eight buffers. `test_a_lone_keeper_does_not_serve_every_host_itself` checks that on 6 hosts. |

I had assumed that keepers are as many as readers and evenly loaded, as they are in the benchmark.

**One arena, not two.** A second would keep step N while N+1 is staged, for twice the memory. It matters only if the job dies with a save staged that then fails:
a staged save usually commits, and is then the warm one. Not built.

**Result.** `python benchmarks/capped.py --mbit 800`, 24 writers on 6 hosts, one lost, 20 readers: 1.72 to 1.81 s, against 7.7 s cold and a limit of 7.2 s. The nodes
sent 19% of the checkpoint.

**A side effect.** With warm restores on by default, the soak and the history checker silently stopped reading from the nodes. Tests are now cold unless they ask.
