# The tiling check and the order of the manifest

## Tiling

**Problem.** A gap or overlap must fail the save, exactly, for 614,400 chunks and for tilings that are not grids.
Comparing volumes misses an overlap and a gap of equal size. PyTorch DCP's sweep is quadratic unless the longest
axis is the one that is cut.

| Option | 614,400 chunks | 4,915,200 |
|---|---|---|
| Signed corners, all 2^d of them, sorted as rows | 0.34 s | not run |
| **Signed corners as single integers, those on far faces left out** | 0.029 s | 0.33 s |
| A random polynomial identity | not built: linear, but only almost sure, and cannot name the item | |

Corners on a tensor's far faces affect no item, so an axis that nobody cut adds none. The first corner that does
not cancel is itself a wrongly covered item, which gives the error its index. `tests/unit/test_planner.py` compares the
check with counting every item.

## The manifest's order

**Problem.** A host should read and plan in a time that does not grow with the job.

- *By tensor, then offset* is the obvious order, and my first guess. But a fully sharded host wants a sliver of
  each of 300 tensors, and a tensor of 2,048 chunks is one page: it would read all 300 pages.
- *By writing host* puts the right chunks together, but finding them needs a directory of tensors times hosts.
- **By bucket, then tensor.** Each tensor is cut into about chunks/8 equal buckets along its most finely cut axis.
  The 7th 256th of every tensor is then on one page. The buckets double as the spatial index, so that matching
  boxes to chunks is one `searchsorted` and is never quadratic.

| Fully sharded, 300 tensors | Pages | Size | Building it | One host of 8: pages, time |
|---|---|---|---|---|
| 2,048 writers | 301 | 0.36 MB | 0.13 s | 3, 4.0 ms |
| 16,384 writers | 2,401 | 3.0 MB | 1.23 s | 3, 3.7 ms |

Pages are columns of differences under zlib. These shards are even, so this is the best case for size; raw, the
first would be 39 MB. Addresses depend only on the layout, so the pages are built once and reused.

Pages are far smaller than a block, so the coordinator reads a manifest from the nodes once and hands out pages
itself. Agents reading it directly would each fetch whole blocks for a few kilobytes.
