# The last checks, on the source of 3f5fb6ea

That source differs from b479276d by one message. **`make faults` has still not passed as a whole.** [Its last whole run](faults-on-68592f9c.md) failed.

| Check | Result |
|---|---|
| `make faults FIRST=110000000` | It was stopped after 21 minutes, for want of time. Its first history check passed, with 1,152 faults and 5,133 commits. The second and the simulator gave no result, and the rest did not begin. |
| `make slurm` | All 8 tests passed. |
| Old stores | All 12 listed, verified, restored on another split and took new saves. They were of 2221d449 (a folder, a bucket, SQLite, etcd and two archives), 2346c71 (SQLite and etcd), c235b14, cc5024c, 9c4015d and 3641bd7. |
| The programs in the documents of 2221d449 | All 32 that were run passed. Those that need systemd, `etcdctl`, accelerators, Megatron-LM, GCS or Azure were not run. |

## The full count

`python benchmarks/full_count.py --model dense` passed three times on each commit, alternately, on a quiet machine with 32 cores. The other two models were not run.

| Restore of 2,048 writers' state, s | 2221d449 | 3f5fb6ea |
|---|--:|--:|
| On 1,536 | 14.3, 13.6, 12.2 | 14.0, 13.4, 12.8 |
| On 3,072 | 39.7, 30.4, 24.1 | 32.3, 32.8, 28.4 |
| On 1,536, with rows as columns | 31.4, 28.9, 23.5 | 30.0, 30.7, 30.0 |

## An independent record

An independent tester's load and judge ran for about four minutes on each kind of store, with kills, pauses, cuts and lost hosts. The folder and the bucket also filled up. It saw no wrong byte and no lost commit. **It was not clean, and no flag was traced,** since the records were not kept.

| Store | Commits | Held snapshots | Restores | Flags |
|---|--:|--:|--:|---|
| Servers | 548 | 306 | 381 | 4 outages |
| A folder | 1,258 | 571 | 616 | 3 rollbacks, 31 errors |
| A bucket | 772 | 364 | 411 | 1 split restore, 1 outage, 25 errors |

- In the split restore, two ranks of a reader got step 31, and the third raised `NotFoundError`. That fits the open bug of readers without a pin on full storage, but is not shown to be it.
- In an outage, a job that takes snapshots had no commit for 44 to 94 s while faults went on. A restart's minute for silent hosts may explain that.
- In a rollback, a snapshot from before a launch's own restore committed later. The manual allows that if the job died, which was not checked.
- The 16 errors that were read are `ls` before the store existed. The other 40 were not read.

On b479276d the tester made three such runs, with 1,492 commits and 922 restores, and no wrong byte or lost commit either. They had 40 errors, one rollback, one outage and two jobs without a save at the end. These leads have no test:

- After all machines were killed, a restart waited 60 s for a snapshot that could not have survived.
- A join in a bucket raised `LaunchError` while an agent with `--peer-ports off` led the run on loopback. The test's own setup may have caused that.

## Not checked

- No independent tester has tried [the advice for lost steps](../../tests/integration/hosted/test_lost_steps_in_an_archive.py).
- The CUDA path has never run on a device.
- About 14 known issues have no expected failure, besides 9 that are only about time.
