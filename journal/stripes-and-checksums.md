# Small blocks, each striped over all nodes, with checksums inline

**Problem.** At full count a host holds 8 MB, of which 1.3 MB are weights, and a weights-only restore may read
at most 1.1 times what it wants. At real size a host holds 20 GB. One format has to serve both, and still read
well with a node gone.

**Layouts considered** (by arithmetic; only the last was built):

| Layout of a 4+2 segment | Waste on 1.3 MB | Bytes read with one node of six gone | Requests for a range |
|---|---|---|---|
| Four contiguous quarters | half a block | 1.5 times: a lost range needs four unrelated ones | 1 |
| 1 MiB cells, parity rotated by stripe | up to a 4 MiB stripe | 1.0 | 6, with holes for parity |
| **64 KiB blocks cut in four, parity rotated by segment** | 2.5% | 1.0 | 4, each contiguous |

The last has one more virtue. Reading *any* four fragments is the same operation, so a dead node, a slow node
and a bad checksum are all handled by "ask one more".

**Checksums.** A table in the manifest would be 600 MB for 5 TB, and every reader would fetch a part of it before
any data. So each cell carries the checksum of its whole block, which any k fragments can then prove, and a
checksum of its own, with which a node checks itself and a reader finds whom to blame. That costs 0.1%.

**What small blocks cost.** Cells of 16 KiB are too small to drive from Python. One 32 MiB buffer, best of five:

| GB/s | 1 thread | 4 threads |
|---|---|---|
| xxh3 from Python, a call for each cell (hashing alone) | 9.4 | 12.8 |
| xxh3 / ISA-L's CRC-64, one call | 15.8 / 18.0 | |
| `stripe.c`: gather, both checksums and parity | 3.4 | 9.8 |
| `stripe.c`: decode and verify, healthy / two cells lost | 5.8 / 4.8 | 14.0 / 13.6 |

So the loop is in C, and the checksum is CRC-64 and not xxh3 as first planned: it is as fast, and it is in the
library that we load for parity anyway. Decoding is only 17% dearer than not decoding, which is why the reader
has no qualms about asking a parity node.

The same reasoning gave `copy.c`: 4 KiB tensors copy at 3.5 GB/s with a NumPy call each, and at 11.7 GB/s in one
native call. At 1 MiB the two are level (10.1 and 11.4).
