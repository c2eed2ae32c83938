# Sharpening the simulator

> **Replaced in part.** The checks of witnesses went with [the witnesses](voters.md). [Another page](what-the-simulator-judges.md) lists today's checks and excuses.

[The simulator](simulator.md) had reported 600,742 faults and no violation, on a store in which a trial on real machines then found seven bugs. Of 35 small bugs that were planted
in that store, it caught 16. No seed had a segment of two sections, a full shelf or a surplus copy that was deleted. Nothing looked at the notes on the disks.

All times here are from a machine at load averages of 30 to 130.

## Choices

Only the first way of each pair was built, so these are reasons and not measurements.

- **Constants are scaled while a seed runs, and the store has no setting for it.** A setting would let somebody write a store that others cannot read. `scale.py` replaces
  each constant by name in every module, and raises if a name is gone. The block keeps its 64 KiB because the C code has it too, so a section is one or two blocks and not 512.
- **Disks have a capacity only during the storm and in one aftermath.** With random programs that keep random steps, nobody can say whether a later save ought to fit.
- **The witnesses are judged by the synced notes on the disks,** with numbers from the promises. Calling the leader's own rules would have repeated their bugs.
- **The mix of lasting faults is drawn from groups, at most one of each.** That makes it survivable by construction. A free draw would need a second model of what the store survives.
- **Coverage uses `sys.settrace`, and stops tracing a function once all its lines have run.** It adds no dependency, and it can name the functions that nothing calls.

## The known bugs, before their fixes

These are seeds 0 to 399 on the source of 02823e0, with the simulator as it was before the faults that are aimed at the check before a commit were refined. They had 70 violations.

| Bug | Seeds needed | Seeds that showed it | Shown as |
|---|--:|--:|---|
| A sector that fails with `ENODATA` is never repaired | 1 | up to 50 | all healed: redundancy |
| A restore waits 30 s on connections that a power cut has broken | 9 | 6 | restore after a power cut |
| One paused agent makes the homes read storage again | 77 | 2 | hiccup in a restore: reads |
| Two fragments of a stripe are left on one disk | 85 | 6 | disks away in turn: redundancy |
| A segment that was sealed short fails its save | 261 | 1 | node restarts in an upload and another dies: commit |
| A restart misses a staged save after a change of leader | 340 | 2 | staged save |
| Repair fills the disks | 358 | 1 | nearly full disks: commit |

Only the first comes from the storm, and its count is that of all failures of redundancy there, which were not all read. The other six come from aftermaths that were written with those bugs in mind. So the table
shows that the checks can see them, and not that random faults would have led there. Two more violations were a wrong check (see below).

## Planted bugs

`python -m simulation planted NAME...`, on the store with all seven bugs fixed:

| Bug | Seeds needed | Shown as |
|---|--:|---|
| A fragment is sealed early without `fsync` | 3 | unsafe commit |
| The check before a commit skips the manifest | 2 | unsafe commit |
| It trusts nodes that have not answered it | 27 (93 on an earlier source) | unsafe commit |
| A commit does not wait for its witnesses | 1 | unwitnessed commit |
| Two witnesses are always enough | 2 | unwitnessed commit |
| A new leader does not wait for an inherited commit's witnesses | 13 | unwitnessed commit |
| A commit's first note deletes what it retires | 1 | wrong deletion |
| A new leader does without one domain too many | 9 | deaf leader |
| It counts an emptied witness as heard | 9 | deaf leader |
| The former quorum is forgotten, or is let go early | 1 each | unsafe quorum |
| Retention ignores kept steps | 3 | retention |

The trial's own edits were not at hand, so these were written anew from its descriptions.

**Trusting stale surveys took two tries.** The first fault paused a node just after it had taken its fragment of the manifest, and 100 seeds found nothing. A node does not list a save while it is being
uploaded, so the stale listing was empty, and the faulty check failed the save as the right one does. The bug does harm only if an earlier check has made the node list the save. The fault now often kills the leader
in its check, and then pauses a node that has data but no part of the new manifest. The auditor counts only nodes that have answered since the manifest was written.

**A leader that does not wait for an inherited commit's witnesses** was not found in 100 seeds either. Its first note of the store comes after the commit's note, and it waits for that, so on well disks the commit
got its witnesses anyway. A new fault makes the disks of all domains but one refuse the note as the leader dies.

## A bug that nobody had known of

A leader that takes its catalog for lost first asks etcd whether it still leads, and then answers. If the copy's node that caused the doubt went away during that wait, the leader began to serve, and still told the
waiting caller to run `recover` (seed 8000). It now looks again after the wait. The old excuse, which never ended, had hidden this. `test_excuses.py` has the script.

## Where the new checks were wrong

- The margin in nodes first asked repair to put two fragments of a 2+1 stripe in one domain while another domain was dead. Nothing promises that. A domain now needs to take only its share of the stripe.
- A commit had to satisfy the former quorum until the catalog had dropped it. The leader rightly stops asking that quorum once it has seen its replacement, while that write is still on its way.
  The check now looks on the disks for whether it has.

## Excuses

One loss of the catalog used to excuse every later `CatalogLostError`, in both checkers. The history checker also let every `UnavailableError` pass, and every `LaunchError` of a rank that had not joined,
whether or not there had been a fault. In the simulator, one `rm` or one release of a kept step excused that loss for good, even if the store had refused the command. [The excuses](../docs/simulator.md#excuses) now end.

In a run of the history checker with 342 faults, the excuse for a lost catalog held for 25% of the time, where it had once held for 87%. It was used 2,629 times. The excuse for an outage held for 62%.
No error fell outside them. In 18 seeds of the simulator that lost the catalog, the excuse had ended before the seed did in every one.

## Coverage

`make simulate-coverage SEEDS=180 FIRST=4000` counts the lines inside functions:

| Package | Lines run | Never reached |
|---|--:|---|
| `agent/` | 1,187 of 1,476, 80% | Snapshots and their mirrors; the socket to the workers, claiming a host and handing it to a service agent; the checks of free memory; listing steps and contents; `Reader.fall_behind`; metrics |
| `node/` | 685 of 819, 84% | The real file system and direct I/O, which the simulator replaces; the scrub's bookmark; `Disk.drop_notes`; a scarce link; metrics |
| `storage/` | 413 of 415, 99.5% | One line each in the reader and the writer |
| `coordinator/` | 3,067 of 3,336, 92% | The schedule, mirroring and rescue of snapshots; two rare paths of `recover`; four of the problems that `status` reports; metrics |

The largest gap is that the storm's programs took no snapshots when this was measured. The command lists every function and line.

## Cost

The old simulator on the old store and the new one on the new store ran side by side, on 100 and 80 seeds. A seed took 2.8 s of CPU before and 3.5 s after, which is 1.26 times as much.
A scaled seed took 4.1 s and another 3.3 s. A profile was as flat as before, so nothing was tuned.
