# Checking snapshots on real processes

> **Replaced in part.** A launch's own restore [discards no snapshot](a-restore-only-reads.md), a save [may be skipped for one](bugs/save-overwrites-a-kept-snapshot.md), and silent holders get [60 s](giving-a-snapshot-up.md).

By somebody who wrote none of the store. The [history checker](history-checker.md) has one more run, `steps-snap`, with agents of its own, so that it cannot make up for the floors of the others.
Its jobs take a snapshot after every step, half of them overlapped. They mix in saves, rollbacks, and bursts of four snapshots with a save behind them. Then they end in one of six ways:
a crash in the middle of the next copy, the loss of a host, SIGTERM to every agent, a `flush` followed by the loss of all hosts, a rollback, or `close`. Some have `mirror=False`, and some a `commit_every` under a second.
The random faults strike these jobs as they do the others.

## What is promised, and how the record shows a breach

A snapshot is judged as a save is, under *bytes*, *one step*, *latest*, *final*, *kept*, *fence* and *stall*. `tests/history/check_snapshots.py` adds the rest.

| Promise | Name | A violation is | Planted bug, and time to catch it |
|---|---|---|---|
| After the workers die or one host is lost, the next launch gets the newest held snapshot or later, on any layout and across a change of leader. | rescue | A restore that began after a rank was gone gets something older. With no mirror, the same holds for a staged one if no host was lost. | `snapshot-overwrites-the-last`, 112 s; `restart-does-not-wait`, 23 s |
| Held means that a second host has each part. | rescue, held | The same, after the loss of one host; "held" with no mirror, or with a rank that never finished its copy. | `held-without-a-mirror`, 36 s |
| Preemption needs no code in the trainer. | rescue | The same, after SIGTERM to every agent, which is no excuse. | |
| Held is never reported as saved. | held, latest | A snapshot's outcome is "committed"; `last_commit` names a step that a later restore does not get. | `held-is-saved`, 33 s |
| Failed and skipped never become visible. | final | A snapshot is restored, or named by `last_commit`, though any rank heard one of these. | |
| Commits keep the order of the calls. | latest, order | A snapshot lands after a later save, or after a newer launch's first snapshot; `last_commit` goes back. | |
| A launch's own restore discards its snapshots. | rollback | One that the restore did not get shows later. | `rollback-keeps-snapshots`, 79 s |
| A snapshot blocks only for the local copy. | stall | As for a save, also while the leader or a partner is paused. | |
| A save is never skipped for a snapshot, and a commit alone makes no snapshot skip. | skip | A save is skipped with no save in flight; a snapshot is skipped with nothing in flight. | `save-skipped-for-a-snapshot`, 38 s |
| `close` and `flush` commit the newest snapshot, or say that they could not. | told, flush, errors | A later restore gets something older, even after the loss of all hosts; either fails with no cause. | |

Each limit of the fifth promise is an excuse, which is counted and covers one snapshot: a newer launch had begun to save, more hosts were killed than the mirror can bear, or the catalog was lost.
Hosts that are out of reach and storage nodes that are down excuse a loss only if two were so together for 2.5 s while a restore waited, since the store tries three times in 3 s.

A store fails if it met no rescue by a partner, no rescue behind a snapshot that was not whole, or fewer than two rescues. A run of 150 faults or more must also show eight rarer cases.

**Not judged:** the 15 s in which a lost snapshot is given up, since some fault is in force for most of a run; damaged mirrors; the bounds on memory; the absence of writes for a snapshot that is not committed;
that a rescue retires no ordinary commit; and a first snapshot without `overwrite`.

## Results

The machine had 32 cores and a load of 40 to 130 from other work.

| Run | Faults | Held | Rescues (by a partner, while a coordinator failed) | Lost snapshots excused | Violations |
|---|--:|--:|--:|--:|---|
| SQLite, seed 3 | 306 | 133 | 14 (6, 8) | 4 | 1, of [a rule that was wrong](replaced-tests.md) |
| etcd, seed 2 | 306 | 195 | 17 (9, 5) | 5 | 2, see below |
| SQLite, seed 4 | 207 | 80 | 5 (4, 2) | 4 | 0 |
| Only the run with snapshots, on both catalogs, with no damage to disks | 810 | 741 | 78 (43, 30) | 9 | see below |
| The same on seed 6, with the fixes that the simulator led to | 450 | 556 | 53 (30, 18) | 5 | 0 |
| etcd, seed 2, after the fix below and at a load of about 40 | 108 | 100 | 9 (5, 5) | 1 | 0 |

No promise about snapshots was broken. Runs that had only some of the jobs used a copy of the checker, and miss the floors of the others by design.

**A command gave up on a leader that was only slow.** Twice, at a load of 130 and with no fault in force, `shardline rewind --timeout 5` said that the store was unavailable. The leader's log shows that it made the first of these rewinds three times.
The command waited a quarter of its timeout for each try, so it could never hear a leader that always took longer. It now doubles the wait after a round that ended in silence, within the timeout (`test_slow_leader.py`).
With two coordinators and so short a timeout that gains little, so a starved machine may show this again. `recover` met the same silence in most losses of the catalog, which is why those took up a third of some runs.

**Two nodes died of SIGHUP** in the run with only snapshots. Both were paused in the very second in which the shell that had started the run exited, and the kernel hangs up an orphaned process group that has stopped members. Later runs had a session of their own.

**Every planted bug but `no-fsync`, which needs a power cut, was planted and caught** under its own promise, in 9 to 147 s, with only the runs that it concerns. [Two had to be mended first](replaced-tests.md).

## What went wrong on the way

- The first excuse for storage nodes took any two faults against nodes during the restore, even one after the other. It hid a snapshot that the planted bug had overwritten. Asking for 2.5 s together showed it.
- The endings first took turns by launch, and a lost catalog used most turns up: 81 faults gave two rescues. Each ending is now tried until a launch gets that far.
- `rollback-keeps-snapshots` survived 170 s twice. A newer snapshot always replaced the one that should have gone, so a job may now end with its rollback. And the bug only made the restore hang, until it was planted in the agent too.
  **The checker excused that hang of 30 s as an outage**, since that excuse holds for 70 to 95% of a run. Only the floors bound it.
- The floors were first one rescue in 40 faults, and every rarer case in each store of 150. A sound store met three of them with nothing to spare, so they were lowered to 75 and 300. [A review](replaced-tests.md#a-second-reader-from-02823e0-to-b806945) put them back.
- One run on etcd is left out, because the checker's files were edited while it ran.

## The soak

It took no snapshots. At first its one job took them, but that job is launched anew every twenty saves, which frees whatever has piled up in the launch. Now a second job on the same hosts takes twelve for every three saves, in one launch,
and commits every 5 s. The first job has a snapshot rescued every thirty saves. With 400 saves on SQLite, all 1,596 snapshots were held and everything was level. The workers' memory came closest, at 92.3 MB in the second quarter and 95.8 in the last, against a limit of 97.9.
Python's own allocations grew by 59 kB over 400 snapshots on four ranks, so that is probably the heap. The full length, etcd and `--warm` were not run, and no leak was planted.
