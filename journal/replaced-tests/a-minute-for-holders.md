# Tests that asserted the timers which lost held snapshots

[The rule](../giving-a-snapshot-up.md) gives silent holders 60 s in place of 10, and never gives a snapshot up on full disks. All files are in `tests/simulation`.

## Bounds that grew by those 50 s

Each of these loses every holder of a part. All else in them is unchanged.

| File in `cases/` | Test |
|---|---|
| `test_after_trouble.py` | A damaged mirror whose source never returns. Its bound went from 60 s to 65. |
| `test_ended_adoptions.py` | A newer launch's snapshot, only where both hosts are lost. |
| `test_epilog.py` | Damaged files, only where every description is damaged. |
| `test_from_memory.py` | A commit that fails for good, and a part that is lost in the middle. |
| `test_lasting_causes.py` | A reader gives up silent hosts. |
| `test_late_hosts.py` | A host that dies on its way, and an agent at another address. |
| `test_old_news.py` | A dead agent's last status. |
| `test_outages.py` | Every rank is warned, and a reader that lists names first, whose lower bound grew too. |
| `test_serving.py` | A bare majority, and a flush after the loss. A node that keeps restarting does so 18 times in place of 4, to fill the wait. |
| `test_spilling.py`, `test_stranded.py` | A restart gives a stranded snapshot up. |
| `test_storage_outages.py` | A job that is replaced during its outage. |

The drills' 15 s for giving up a host and its partner, and the 45 s for a restore in the drills and after a storm, grow by 50 only under `seconds_for_lost_holders`. So do the bounds on a commit and on calls in flight after a storm.
A launch that may have held a snapshot has then lost hosts in two racks, or its only host. And since then no restart has returned under this leader, and no newer launch has committed.

## Tests that asserted the loss

| Was | Is |
|---|---|
| A restart goes on after five minutes of full disks. | It raises at its timeout, names the cause and the ways on, and later gets the snapshot. The check of `given_up` in `status` moved to the test that every rank is warned. |
| The agents free a snapshot after ten minutes of full disks. | They keep it, and a rewind on full disks frees it. |
| The agents give a snapshot up beside another store. | They keep it, and the restart gets it. |
| In `test_two_writers.py`, the excuse `has_heir` lasts until the job commits. | It ends with the writer's pin. |
| One test in `test_snapshots_of_kept_steps.py` disables the guard of `keep`, and relied on a general excuse for kept steps. | The excuse is gone, and that test declares its own loss. |
| In the history checker's stories, 6 s of pause or 300 s of full disks excuse a loss. | 50 s of pause do not, 56 s do, and full disks never do. |

## The verdict of a second reader

As first written, **yes**: these histories broke a promise, failed the old checks and passed the new ones. Each check has been narrowed, and I find no such history now.

| What passed | The check now |
|---|---|
| A restart took 95 s after the loss of one rack, or of two agents that came back with their files, or of one host under a new leader. | The 50 s need losses in two racks. An agent with a memory folder counts only if no host is left to tell a new leader of the launch. |
| The drill of a host and its partner took 65 s though it had no mirrors, and so lost one host. | Its bound is 15 s again, with the 50 s on the same condition. |
| Holders were silent during a flush or another reader's wait, came back, and a later restart got an older step. | The fault must last into the restore that is judged, a writer's, or an agent's stop. |
| Short silences in many waits added up, though the holders called in between. That also excused staged snapshots. | The simulator adds up only one unbroken fault, and a writer must itself wait 5 s for a staged one. The history checker demands its old condition too. |
| Holders were cut off from the nodes for five minutes while nobody waited, and the snapshot was lost. | Only time in which somebody waited and was served counts, as for silence. |
| A restore got an interrupted import, and any commit of that step number excused it. No page explained this change. | The commit must be no job's, and an import from before the launch does not pass for a later one of its step. |

One lost host still gets the 50 s if it is the job's only one, as in seed 97. It had every copy of a held snapshot, so a shorter wait would break the rule. The same goes for a rack that the mirrors cannot cover. Seed 103 passes with no extra time.

For the cases in both tables the answer is no. Those with larger bounds leave no holder of some part that answers, and demand the same steps and warnings. The others demand more than before.

No page explained these changes either, and none hides a broken promise.

- Both checkers lost the excuse for a snapshot that a live job takes back. The drills' full disks may last over 240 s, and their slow host may take 300 s under a fault of the leader. All are stricter.
- The simulated network refuses a connection to a closed port, where it reset it, and the simulated worker notes its pin. Neither is a check.
- `test_record_format.py` counts 178 fields in format 7, which is unreleased.
