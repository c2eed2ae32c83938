# The checks of a recorded history

These changed with [the history](../a-run-records-its-history.md).

| Check | Before | Now | Can a broken promise pass only the new one? |
|---|---|---|---|
| `test_a_save_does_not_replace_a_step_that_an_operator_kept` | A job with `overwrite` replaces a kept step that a rewind has passed. | That step makes way. | No. The old one pinned a loss. The simulator now forbids that loss too. |
| The simulator's `wrongly_abandoned` | A rewind abandons nothing that is older and no higher than its target, by name. | The same by the steps that were saved. | No. By name, it allowed the loss of all steps at a rewind to a negative one. |
| The simulator's age of a checkpoint | Its serial. | The order in which the auditor has seen the commits. | No. The manual speaks of the newest commits. The two differ if a save opens first and commits last. |
| The simulator's new numbers | Only a kept step makes way. | So may the last sound step of its experiment, for a commit with NaNs. | No. A new check also forbids any commit to cost the run its last sound step. |
| The simulator's "sound" | It may pass over a newer sound step only if that is abandoned, or above the latest. | Also if the programs' own restores show that a later job may have gone on from below it, and the record says that it has not led to the latest. | Only if the record's lines are wrong in just such a case. The property test compares those with the true parents. |
| Both checkers' fifth promise | A restart gets the newest held snapshot. | Unless all ranks have since taken a snapshot of the same step or a lower one, after a restore. That one is claimed once it is held. | Only if the new snapshot is not held yet, and the restart gets the last commit in place of the state that the job had left. The limits now say so. |
| `test_following_held.py`, "of a job that begins again" | A step below the last commit takes the follower back, with no launch in the record. | The same, with a launch that the record has accepted. | No. The old one pinned the guess that took a follower back after a failure. |
| `test_a_run_that_keeps_too_many_steps_is_warned_and_still_commits` | `keep_every` stops at 1,000 kept steps. | It goes on at 10,000, stops with the same warning at 40,000, and `keep` still works then. | No. The old one pinned the bug. |
| The simulator's "timer" | No commit of a snapshot from before a restore, unless a timer was due. | Or unless it is a multiple of `keep_every`, whose commit began before that restore, or it replaces a rescue that the job has gone back from. | No. The limits now name both causes. |
| `test_nor_can_it_be_barred_by_a_keep_of_the_step_whose_commit_the_job_has_gone_back_from` | The job goes back with a plain restore, and the old commit lands behind its new snapshot. | It goes back by name. After a plain restore that commit now ends, which `test_left_snapshots.py` demands. | No. The assertions are the same. |
| The history checker's "latest" | No restore gets a step that has been saved again. | A restore of "sound" may, if the new one has NaNs and is a snapshot or has `overwrite`. It is now also a violation if "sound" finds nothing, though no job has begun again since a sound commit. | Only if that step was not the last sound one, and the store gave it though it had been replaced. The bytes are still those of a sound commit. |
| The simulator's count of rescues | A run keeps at most one more rescue than `keep_last`. | A commit behind a restore may also spare the step that was read, as [it has since 0.2.0](../reads-end-no-work.md). Seed 91 was the first to meet that. | By one checkpoint's room, and by no loss. `test_left_snapshots.py` demands that step. |
| The simulator's "sound", again | | What was committed after the step that a job has restored may be passed over too (seed 281), but not retired. Retention was changed, and spares both steps. | As above. |
| `test_a_restore_does_not_fail_a_save_that_every_rank_has_made` | The restore returns `None` during the upload, and the save commits. | The restore waits and returns that step, and the save commits. | No. The old one pinned [the bug](../bugs/a-restore-passed-its-own-staged-save.md). |
| `test_a_clock_that_jumps_at_every_commit_wears_no_hourly_step_away`, with two hours in turn | Steps 1, 4, 5 and 6 stay. | Steps 1, 5 and 6 stay. | No. Step 4 is of the same hour as step 6, and the manual keeps the last of each hour. The old step 1 stays as before. |
| The stories' rewind | It passes the descendants of its target. | It passes all that was committed after its target. | No. The old one allowed [a loss](../bugs/a-rewind-left-a-mistaken-job-the-daily.md), and a new assertion demands the steps that take the place of those. |
| The stories' copy of an old step back into a run | The step is promised as any other. | It is not promised, since retention has let it go once, and a late copy counts as the oldest. | Only by the deletion of that copy. The check runs after every act, so it hides no earlier deletion. |

A second reader accepted these from the diffs, and found two excuses in `snapshot_checks.py` that are wider than the manual. `_is_left` excuses a snapshot of the same step after any restore, and `is_multiple` also holds for a `keep_every` of 1, which the random programs never draw. Both remain.
