# The long checks on 68592f9c, and the runs that led to them

## `make faults FIRST=100000000`

It ran to its end in 64 minutes on 32 cores, which a few small tests shared. **It failed.** No run lost a commit or restored a wrong byte.

| Check | Result | Faults | Violations |
|---|---|--:|--:|
| The simulator, 10,000 seeds | Failed | 1,670,495 | 7 |
| History, seed 1 | Passed | 1,096 | 0 |
| History, with outages | Passed | 1,115 | 0 |
| History, with failure domains | Failed | 1,160 | 2 |
| History, in folders and buckets | Failed | 1,222 | 1 |
| Planted bugs, trainers, properties and three soaks | Passed | | |

| Failure | Cause | Since then |
|---|---|---|
| Failure domains, both violations | [A snapshot was called staged too late](../bugs/a-snapshot-is-promised-after-a-restart-has-passed-it-over.md) | Fixed |
| Folders and buckets | [A slow rank is blamed](../bugs/a-slow-rank-is-blamed-for-a-rollback.md) | Open |
| Seed 100003404 | Two old disks while a voter's seat moved | Fixed |
| Seeds 100006470 and 100007803 | [Old disks with the same steps](../bugs/old-disks-with-the-same-steps-stop-the-store.md) | Open |
| Seed 100009940 | All voters went back past a commit | Open |
| Seed 100007002 | [A restore asks only once](../bugs/a-restore-asked-only-for-the-first-snapshot-that-it-saw.md) | Fixed |
| Seed 100001588 | [The check took step 0 for none](../replaced-tests/a-restore-of-step-0-counted-as-none.md) | Mended |
| Seed 100001801 | [The check counts too early](../replaced-tests/the-simulator-counts-records-during-their-deletion.md) | Mended |

## Earlier runs

- On the source of 700421af, `make faults FIRST=96000000` was twice stopped on 16 cores, since it was starved. It had 863 violations in 108 faults, and then 80 in 226. [The cause](flaky-tests.md) has its own page.
- On that source, 7 of about 3,500 seeds from 96000000 failed: five for the system, and two for a check. Three stores in folders and buckets were stopped, since [one missed a floor](../bugs/a-minute-that-never-ends-in-a-storm.md). Two with failure domains had no violation in 404 faults, and two with outages were stopped with none in 357.
- On 568b23e6, 8 of 10,000 seeds from 99000000 failed. Three were needless waits, which are fixed. Four pass with checks that a second reader has narrowed or accepted, and one of those led to an open bug with loans.
- The eighth, 99009754, still fails. A job's first commit, which it owed for a takeover, came after a restore that had raised `NotFoundError`. It is not settled whether the system or the check is wrong.
- A drill with seed 97000082 once overran its 45 s. It did not fail again on five commits.

So about one seed in 1,300 fails, mostly for a new cause each time.

## Testers

| Code | Finds | Of those, regressions |
|---|--:|--:|
| 700421af | 30 | 7 |
| The fixes of those and of older bugs | 33 | 27 |
| 568b23e6 | 15 | 10 |
| 68592f9c | 7 | 5 |

On 568b23e6, an independent record of 162 faults, on servers and in a folder, broke none of the promises that it checks. Two runs of an older checker with etcd had no wrong byte or step, but flagged 114 s and 40 s without a commit. The second is not explained.

Three leads have since been shown on real processes:

- [A restart between `rewind` and `rm --lost`](../bugs/a-restart-before-rm-lost-costs-the-archive-its-copy.md) cost the archive its only copy of a lost step.
- [A stage that reads another's module](../bugs/a-module-of-another-stage-causes-a-refusal.md) is refused its own plain values.
- A held snapshot of step 20 was committed when its hosts returned under a new leader, after two restarts had got step 10 with a warning. That breaks no promise, since neither had saved, and a held snapshot may commit until a newer launch holds or commits a step. The live restart's step 12 was accepted and became the latest. If that restart had died, the next got step 20. If it had held a snapshot first, step 20 did not commit. `tests/simulation/cases/test_late_returns.py` has both sides of the rule.

Leads that have no test:

- About a fifth of random Lightning programs with unusual loaders or `reload_dataloaders_every_n_epochs` do not resume exactly. Not all were traced. All 101 with ordinary loaders did.
- The history checker's excuses for readers on full storage are wider than the open bug.

## What the fixes cost

Each cell is the range of three runs, made alternately on a quiet machine with 32 cores. The first six rows compare with b7d0d324, by `shardline bench`. The rest compare with 68592f9c, by `python -m benchmarks.failures host folder-host rack --count 3 --seed 7`, and have each run's worst time.

| | 2221d449 | After |
|---|--:|--:|
| A stall on servers, ms | 57 to 62 | 71 to 89 |
| A stall in a folder, ms | 54 to 61 | 72 to 82 |
| A commit on servers, s | 1.21 to 3.74 | 1.24 to 1.40 |
| A commit in a folder, s | 0.73 to 1.11 | 0.74 to 0.94 |
| A restore on servers, s | 2.41 to 2.76 | 2.30 to 2.64 |
| A restore in a folder, s | 1.66 to 1.75 | 1.73 to 1.94 |
| A lost host on servers, s | 8.7 to 8.9 | 8.8 to 9.2 |
| A lost host in a folder, s | 12.6 to 20.5 | 12.6 to 12.7 |
| A lost rack, s | 8.9 to 9.1 | 8.9 to 9.2 |

Declared replicas are now compared in full. With 3 GiB of them on a rank, the stall went from 25 ms to between 278 and 396.
