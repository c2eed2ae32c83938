# Two copies, k+1 or k+2

**Problem.** A checkpoint must survive the loss of any one node. Two copies and one parity fragment both do that.
Is a second parity fragment worth its bytes?

Commit 812c74b has a switch for all three, since removed. Six runs of each on an idle 32-core machine, 1 GiB from 16
workers onto 6 nodes whose links are capped at 800 Mbit/s, restored on 24. Seconds, as median (range):

    SHARDLINE_CODE=5+1 python benchmarks/degraded.py --gib 1 --mbit 800 --fault dead

| Code | Stored | Commit | Commit, one node dead | Restore, one node dead |
|---|---|---|---|---|
| Two copies (1+1) | 2.0 | 4.5 (4.3-4.6) | 5.0 (5.0-5.2) | 9.5 (8.9-10.1) |
| 5+1 | 1.2 | 2.5 (2.3-2.6) | 2.9 (2.9-3.2) | 6.4 (6.2-6.5) |
| **4+2** | 1.5 | 3.1 (3.0-3.2) | 3.0 (2.9-3.1) | 6.5 (6.2-6.6) |

Commit time follows the bytes on the links; coding does not show. (The restores are slow for all three because
this was before hosts shared blocks.) I expected copies to win the degraded restore, as they decode nothing. They
lost it: a segment's reads all go to one or two nodes, where a stripe spreads them.

**Choice: k+2**, at a quarter more commit time than k+1 on six nodes, and an eighth more from ten (8+2 against 9+1).
The second fragment is slack that the rest of the design spends:

- A save needs only k+1 fragments, so it does not wait for its slowest node. With k+1 it must, or code the segment again.
- A node can come back empty between acknowledging and the commit, and the save still commits.
- With one node gone, a rotten block or a slow node can still be read around. With k+1 that is data loss, in just
  the hours when repair is reading everything.
