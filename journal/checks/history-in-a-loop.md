# The history checker in a loop

CI had failed on `test_the_promises_hold_under_random_faults[sqlite]`. So these tests ran for 40 minutes on ten cores, each on the newest commit. Every run is listed. **Five of the 16 failed for a starved machine, and that is not mended.**

| Store | Commit | Result |
|---|---|---|
| SQLite | 9e43c5e4 | Failed: no writer heard of a commit before the faults, though there were rescues. The check was wrong. |
| SQLite | 03732a15 | Passed |
| etcd | 15847a24 | Failed: starved |
| etcd | f2c0b72f | Failed: [a late rank was told of another step](../bugs/late-rank-describes-another-step.md). |
| Domains | 15847a24, b06bf89a, 894ef6c4 | All three failed: starved |
| Folder | 15847a24, 79a05ded, c9ab40bd | All three passed |
| Bucket | 79a05ded | Failed: a skip while a writer that lost a rank had borrowed a snapshot. The check was wrong. |
| Bucket | 0886a90e | Passed |
| Folder, 207 faults, seed 71 | be957685 | Failed: the checker's own sleep was counted as a stall. |
| Bucket, 167 planned faults, seed 72 | 0886a90e | Failed: [a snapshot blocked for 3 s](../bugs/snapshot-waits-after-describe.md). |
| Domains on etcd with low limits, seed 73 | aea3062f | Starved, with 130 timeouts, and stopped |
| Two stores with domains and low limits, 126 faults, seed 75 | b8d8a106 | Passed |

Each of the eleven planted bugs was caught twice, but one of them only by luck. The two tests that took its place passed five runs of five. [Another page](../replaced-tests/loans-and-first-commits.md) has every check that changed.
The failure in CI was [a bug that lost a snapshot](../bugs/half-told-snapshot-is-lost.md).

## A store needs about four cores

The workload starts launches as fast as they end, and a join or a rewind that times out with no fault in force is a violation.

| Cores for each store with servers | Median join before the faults | Longest, of 15 s allowed |
|---|--:|--:|
| 2 | 4 to 8 s | 13 s to over 15 |
| About 3 | 1 to 4 s | 2 to 15 s |
| 5 | 1.0 to 1.4 s | 2.4 s |
| The run that failed in CI | 0.5 s | 2.5 s |

All runs of a store slow down alike, so no queue starves one kind of call. The leader's profile is flat: 35% goes to the launches' loops, and 11% of the whole to the list of nodes in their views.
A session of its own for the coordinator, and so a share of its own from Linux, cut the median from 5.6 to 4.5 s in one try. It was left out, since it takes that time from the tests beside it.

CI used to start nine planted bugs at once while the long runs were still going. They now come last.

## What found nothing

The simulator ran for ten minutes on at most three cores with the checker's workload, short deadlines and mostly faults of the leader, after the first fix. It reported no violation. Its seeds were not counted, and it was not tried on the bug itself.
