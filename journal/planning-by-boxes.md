# Planning by boxes, with names in columns

This follows [the planning of 660,000 names](660000-names.md).

## The problem

A first commit of 16,384 ranks may cost the leader 6 s, and cost 14. Its plan alone took 9 to 10 s, while all hosts were idle. That job has 7.4 million rows, 5.3 million chunks, and only 740,000 different boxes.

## What changed

These are seconds in a profile of one run each, on a busy machine. The changes were made together, so each has only its own stage's figure.

| Stage | Change | Before | After |
|---|---|--:|--:|
| Unpacking | Hosts send their names as a list, and each dtype and shape once. Small hosts are checked together. | 2.6 | 1.7 |
| Gathering the rows | Names are numbered and boxes joined for 32,768 at a time, and not host by host. No object is made for a name. | 3.6 | 1.6 |
| Places, chunks and addresses | All that holds for a box is worked out once for it, and not for each row. Chunks are cut in batches that fit the cache. | 4.4 | 2.4 |
| The index | ISA-L writes zlib's format, in 0.4 s where zlib took 1.6. The pages have 16 MB in place of 18. | 3.9 | 2.1 |

We then sorted the index's keys by their buckets alone, and stopped compressing a host's layout a second time. The process that plans imports only the planner, which saves a third of a second.

The plan now keeps nothing for each row, and has 53 MB in place of 234. A host's weights for its tally are runs of rising numbers, from which it works out the rest. They had four bytes for each row.

| `benchmarks.scale.planning`, CPU seconds, in turn on a quiet machine | Before | After |
|---|--:|--:|
| 16,384 ranks with 660,000 names | 10.12, 9.30, 8.51 | 4.12, 3.95, 4.03 |
| A dense model on 2,048 ranks | 1.10, 1.24, 1.28 | 0.86, 0.83, 0.78 |
| ... on 3,072 | 2.64, 2.48, 2.68 | 2.01, 1.68, 1.80 |

The chunks, addresses and assignments are the same as before, which we checked on 16,384 and 12,288 ranks of the experts and on 3,072 of the dense model.

The bytes of the index's pages now depend on the processor. The root has no sizes or checksums of them, so pages from two leaders still fit together. Nothing that gets a digest is compressed so.

## Why 3,072 dense ranks took 7.2 s

They have half as many again as 2,048, but three times the boxes, since that split has fewer stages and so each rank holds more tensors. The cost is linear in those 2.4 million boxes. Each differs from all others, and no host's are neighbours, so neither series nor joins apply.
The same code takes 2.6 s on a quiet machine, so we put the rest down to the leader's virtual one. The profile is now flat, so this case has gained only 30%.

## What is left

- The leader's other CPU in a first commit has no hot spot, and includes the benchmark's own probes. With a quarter of the size a first commit cost 3.3 to 4.1 s in all on four crowded cores. We have not measured it at the full size, and do not expect it to be within 6 s.
- **A first snapshot still waits for its plan.** It needs no index, which is a quarter of the time. Layouts could also be sent during the restore, which would hide all of it. Neither is built.
- Equal series are still sent by each of their 32 hosts, which is most of the 28 MB.

## What failed

Without the second compression the layouts grew from 26 MB to 42, since it had removed the series that a host's ranks share. A higher level gave 35, and listing each of those once 28.
