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

In the drills, giving up after the loss of a host and its partner may take 65 s in place of 15. The 45 s for a restore in the drills and after a storm grow by 50 only under `seconds_for_lost_holders`:
a launch that took snapshots has lost two hosts or agents, or its only one, and since then no restart has returned and no newer launch has committed.

## Tests that asserted the loss

| Was | Is |
|---|---|
| A restart goes on after five minutes of full disks. | It raises at its timeout, names the cause and the ways on, and later gets the snapshot. The check of `given_up` in `status` moved to the test that every rank is warned. |
| The agents free a snapshot after ten minutes of full disks. | They keep it, and a rewind on full disks frees it. |
| The agents give a snapshot up beside another store. | They keep it, and the restart gets it. |
| In `test_two_writers.py`, the excuse `has_heir` lasts until the job commits. | It ends with the writer's pin. |
| In the history checker's stories, 6 s of pause or 300 s of full disks excuse a loss. | 50 s of pause do not, 56 s do, and full disks never do. |
