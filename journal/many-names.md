# Many names

**Problem.** torchtitan's 405B model has 14,400 names on every rank. 2,900 are sharded tensors, and 11,500 are tiny and the same everywhere. The leader had a row for every
box of every rank, which is 30 million at 2,048 ranks, and planning them took 25 s and 6.8 GiB. The limits for a first save are 5 s and 1.5 GiB.

All figures here are from a 32-core machine that other work kept at a load of 20 to 300, so they are high and noisy. `benchmarks/many_names.py` made the first table.

| At 2,048 ranks | Load | First save (s) | Peak (MiB) | Later save (s) | Over the same with no tiny entries |
|---|--:|--:|--:|--:|--:|
| Bundles alone ("Describe small copies to the leader in bundles, ...") | 295 | 14.2 | 1,301 | 1.4 | 1.3 |
| And joined slices | 59 | 4.5 | 317 | 1.0 | 1.6 |
| As it ended | 26 | 3.9 | 306 | 0.8 | 1.7 |
| The same in 8 pipeline stages | 20 | 1.2 | 114 | 0.5 | 1.9 |

## Bundles

An agent takes the small boxes that are whole tensors, groups them by the ranks that hold them, and lists each group once with those ranks. The leader recognises equal
bundles by their bytes, and decodes and plans only the first. Each agent still hashes every copy. It reports the first rank's fingerprints, and another rank's only where they
differ, so the leader can name the same ranks as before. A test compares the errors and warnings with those of planning box by box, on generated mistakes.

One bundle for each host would have been simpler. But torchtitan names its loader's state `dataloader.dp_rank_<n>`, and that one name would make every host's bundle distinct.
So a hash of the names chooses the cuts, and an odd name spoils one bundle. Mean lengths of 64, 128 and 256 took 1.49, 1.50 and 1.41 s to plan, and 0.10, 0.06 and 0.05 s to compare.
That hardly matters. The first hash was CRC-32, and the bundle with the odd name came out five times the mean length. That may have been chance, but CRC is linear and the names are regular, so it is now BLAKE2.

Three other designs were only reasoned about. Folding the tiny entries into one value in the worker changes the stored names. Removing duplicates within each host alone leaves 3 million rows, and 3.7 million names to decode.
Asking only one host for each bundle saves 15 MB once, and costs a round trip.

## Joined slices

**Wrong guess.** I took the tiny entries for the whole problem. With them gone, the 6 million rows of the sharded tensors still took 9 s of user time and 6 s of page faults, with a profiler on, and made an index of 15 MiB.

A host's eight ranks hold eight neighbouring slices of each tensor. Stored end to end they are one chunk, so the leader joins them as it decodes each host, and plans an eighth
of the rows. The index is 1.8 MiB, and the format is the same. If the joined boxes tile a tensor, so do the slices. The reverse is not true, since two hosts may join their copies of
some slices differently. So after any error, or if a joined box has a copy, the leader plans again without joining, and only that plan's error reaches the job.

This has a price. A reader that wants some of a writer's ranks now wants a part of every tensor's chunk, and so shares more blocks with its neighbours. `shardline bench --model fsdp` gave:

| | In order of rank | Slices joined |
|---|--:|--:|
| 16 writers, 1 GiB, onto 24: restore, four runs (s) | 0.96 to 1.13 | 1.09 to 1.80 |
| 256 writers, 256 MiB, onto 192 / 384 / 192 by columns: restore, one run (s) | 1.30 / 1.87 / 2.05 | 1.15 / 2.16 / 1.76 |
| ... bytes between hosts, over the checkpoint's | 0.09 / 0.21 / 0.96 | 0.75 / 1.49 / 0.96 |
| ... bytes out of the nodes, likewise | 1.02 / 1.02 / 1.00 | 1.00 / 1.01 / 1.00 |
| ... busiest agent over the mean | 1.05 / 1.10 / 1.01 | 1.16 / 1.25 / 1.01 |

A small job gains nothing and restores more slowly. "Plan and store a host's neighbouring slices of a tensor as one chunk" joined them all, and now an agent moves a slice only if it is at most a 128th of its tensor.
With 256 writers a slice is under 3 KB and a block 64 KiB, which is the worst case. At 5 TB a matrix's slice is about a megabyte, and by arithmetic the shared blocks are a few percent. That was not measured.

## What is left

- **A snapshot that must be planned still misses its limit of 0.3 s.** With 300 tensors, a launch's first went from 1.15 s to between 0.72 and 0.80, and one after a changed layout from 1.04 s to between 0.49 and 0.54.
  An unchanged one cost 0.21 to 0.25 s in the same runs. The leader still decodes all 256 layouts when one has changed.
- Boxes that declare replicas are neither bundled nor joined, and one undeclared copy of a joined box turns joining off for the whole job. Such jobs plan their slices as before.
- With real workers as threads of four processes, 256 ranks took 43 s to make a first save with the tiny entries and 10 s without, and the leader used 1.76 and 0.78 s. That is more than double. Another run
  was sampled each second. Of its 1.27 s, the leader spent 0.03 s a second for 31 s while it waited for the workers, and 0.4 s on the save itself. Without workers the tiny entries added 0.06 to 0.30 s.
- Planning the restore on 3,072 ranks cost the leader 4.5 to 5.5 s, spread over about 40 s in which four processes played 384 hosts. One host's lookup takes 0.2 to 0.3 s.
