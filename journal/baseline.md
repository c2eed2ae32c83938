# The baseline

Commit **581d618**, tagged `baseline`: all five roles working end to end, with no sharing between hosts, no repair
and no tuning. Later gains are measured against it.

`shardline bench --size 4GiB --json`, three runs on an otherwise idle 32-core VM with one ext4 disk: dense model,
16 writers on 2 hosts, 6 nodes, 4+2, SQLite. Seconds on the slowest worker.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| Plain copy of a fair share, saves 1 / 2 / 3 | 0.081 / 0.076 / 0.087 | 0.093 / 0.075 / 0.081 | 0.078 / 0.080 / 0.079 |
| Stall | 0.102 / 0.071 / 0.079 | 0.090 / 0.081 / 0.076 | 0.084 / 0.083 / 0.081 |
| Commit | 4.1 / 3.2 / 7.2 | 4.5 / 3.4 / 7.3 | 4.5 / 3.5 / 6.5 |
| Cold restore on 12 | 7.3 | 7.4 | 7.4 |
| Cold restore on 24 | 9.9 | 10.2 | 9.9 |

A save stores 1.501 times its unique bytes in 780 files, with 2 catalog writes.

**What it shows.** The stall is already a plain copy. The rest is not near any limit:

- The nodes burn 34 CPU seconds to store 6.4 GB, and 30 to 50 to serve it. The agents need 5 for a save.
- A restore makes 17,000 to 32,000 requests, against 780 for the save.
- The nodes send 1.24 and 1.42 times the checkpoint to just 2 and 3 hosts, since each host reads for itself.
