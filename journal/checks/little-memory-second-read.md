# The excuses for little memory, read a second time

A reader who had written none of them asked of each change: can a history that breaks a promise pass the new check, and fail the old one? The verdicts come from reading, except where they name stories. Those are in `test_history_snapshots.py`.

| Change | Answer |
|---|---|
| History: a skip while few arenas are busy | **Yes, and mended.** It believed the reason's words, so an arena that never came back passed. The reason must now name calls that took an arena on that rank, and the last must have had its outcome within 10 s, unless there was a fault or overload. Four stories. |
| History: a staged snapshot that was overwritten | **Yes, and mended.** A later call counted even if every rank had skipped it, and so did a snapshot that was complete on the local disks. Three stories. The record does not show the footing, so a host with a budget and three arenas is still excused. |
| History: sick local disks | **Yes, and mended.** Two of them excused the loss of a held snapshot that was in both hosts' memory. They now count only under a budget, or after all hosts were killed. Two stories. |
| Simulator: an overwritten snapshot | **Yes, and mended.** One host had to be short of arenas, but the later copy could be on any. It must now be on that host. It never excuses a held one. |
| Simulator: a skip while few arenas are busy | **Yes, for needless skips only, and left.** It reads the agent's own state. Once any budget of writes has been spent, it passes every skip with two arenas for the rest of the seed. So it does for a minute after an agent's death. |
| Simulator: a skip beside a write and an upload, the count of mirrors, a plan's serial | No. Each names one new thing that takes room, and the old bounds hold for the rest. |
| `_completes_a_takeover` | No. It allows one first commit, and none that a restore has gone back behind. |
| `test_refused_writes` | Stricter. It pinned the loss, and now asks for the step and its commit. |
| `test_given_up_too_soon` | No. A reader keeps the five minutes, and the test above has the restart. |
| `test_imports_behind_snapshots`, `test_large_paths` | No. The patches follow the code, and the assertions are the same. |
| `test_notice` | No. A worker without a launcher now always waits, and a real torchrun replaces the variable that stood for one. |
| `test_memory_limits`, `test_spilling` | No. What was refused must now work. |
| `test_rescue`: a reader that takes a live job for failing | No, though it is looser. Each of three seeds may still commit at most twice, which is the test's point. Without a late host, a needless rescue now passes in two of them. |
| The drill of free snapshots | No. It watches from when the plan is stored, and that wait is bounded. A plan that took over a second would leave it no snapshot to watch. |

`auditor.py` only notes when a plan is being stored. `progress.py` and `test_memory.py` had not changed.
