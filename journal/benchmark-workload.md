# The benchmark's workload

**Problem.** Later versions are compared with `shardline bench`, so its workload must have the shape of the
real job from the start, work on any worker count, and check tens of gigabytes without a second copy of them.
A change to the shapes or to the meaning of a figure must raise `JSON_VERSION`.

## The model

A layer has seven matrices of three sizes and two tiny norms; there are 11 layers for each pipeline stage of the
writers. Each weight (2-byte items) has three optimizer states (4-byte items). That alone gives weights 2/14 =
14.3% of the bytes, not the target's 16%. Giving the states fewer rows than their weights would have closed the
gap, but no optimizer does that. Instead the embedding, an eighth of the weights, is frozen: 2 / (2 + 12 x 7/8)
is exactly 16%. It lives on the first stage, and is the hot tensor.

Counted over all ranks, at 2 GiB and 2,048 writers:

| model | workers | tensor x pipeline x data | boxes a worker | distinct non-empty boxes | held / unique |
|---|---|---|---|---|---|
| dense | 2,048 | 8 x 4 x 64 | 396 | 611,432 | 11.1 |
| dense | 1,536 | 16 x 2 x 48 | 792 | 918,736 | 8.5 |
| dense | 3,072 | 16 x 2 x 96 | 792 | 1,621,768 | 16.2 |
| fsdp | 2,048 | by rows over all | 397 | 795,456 | 1.0 |
| moe | 2,048 | 8 x 4 x 64, 102,433 tensors | 1,093 | 509,000 | 11.1 |

- Readers on another count get a shallower pipeline. A deeper one (4 x 8) would also move every cut, but would
  leave a reader 200 tensors, under the target's 300. A prime count is purely data parallel.
- The axis that is cut is 8 times as long as the other, or a scaled-down matrix would have fewer rows than
  there are ranks and most boxes would be empty.
- Experts are held whole, so `:transposed` changes only the other tensors of `moe`.
- The workload is itself a little uneven. The largest fair share over the mean is 1.14 (dense), 1.27 (fsdp) and
  1.10 (moe) at 2 GiB, where one row is a large part of a box, and 1.06, 1.005 and 1.07 at 5 TB.

## The bytes

Each item is a 32-bit hash of its global position, keyed by seed, save and tensor name. A seeded generator was
not tried: it cannot make a strip of columns without making the rows around it. The hash works on bands of 65,536
items, so it needs no memory to speak of. On one core, a writer's 418 MB took 0.21 s to fill and 0.26 s to check; one
reader of 3,072 (793 boxes, 12 MB) took 0.02 s. Before a restore each array is set to the complement of the right
bytes. With zeros, one skipped byte in 256 would pass.

## The timing

All ranks on all machines take one step at a time, so filling and checking never overlap a timed step. Each worker
times its own call, and the slowest counts. "Commit" runs from the call of `save` to its outcome, so it includes the
stall. "Plain copy" is one contiguous copy of the worker's fair share into touched memory, by all workers at once,
just before each save. With `--threads` a host's ranks share a GIL, which inflates the stall: measure that with processes.

A restore is cold unless `--warm` is given: the earlier agents are stopped, the hosts get new names, and on the
benchmark's own store the nodes' files are dropped from the page cache.
