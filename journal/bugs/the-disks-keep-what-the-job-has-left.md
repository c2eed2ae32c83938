# The disks kept a snapshot that the job had gone back from

Found by an independent tester.

**How it showed.** A job diverged, went back with `restore(state, 1)`, and held three more snapshots. Its budget of writes was spent, so the disks still had the diverged step 9. After a kill of all processes, the restart resumed from that with no warning, and committed it.

**Cause.** The newest snapshot that is complete on the disks stayed until a later one was, whatever the job had done since.

**Fix.** It goes once another is held, if the job has restored a lower step between the two (`coordinator/launch/writing.py`). Each snapshot says which restore was its ranks' last, so a new leader knows that too.

| Sign of a rollback | Verdict |
|---|---|
| A restore that went back to the latest commit | It misses a restore by name. |
| A later snapshot whose step is not higher | It misses a job that has passed the old step by its next snapshot. |
| The points that the ranks have resumed from | A restore of the job's own last commit adds none, and so looks like `describe`. |
| **The number and the step of the last restore that filled a state** | Chosen. |

**Cost.** The store cannot tell a rollback from a read of an earlier step into other arrays. After such a read the disks have no snapshot until the budget allows the next write, and a kill of all processes in that time goes back to the last commit.

**Test.** `test_the_disks_keep_no_snapshot_that_the_job_has_gone_back_from` in `tests/simulation/cases/test_what_the_disks_keep.py`.
