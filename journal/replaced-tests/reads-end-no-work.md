# Tests that changed when a restore ceased to end a commit

[The rule](../reads-end-no-work.md) lets a commit go on that had begun, or was due, when its job restored. The question for each change is whether a history that breaks a promise can pass the new check and fail the old one.

| Test or check | Change | Can it? |
|---|---|---|
| The simulator's "timer" | It also passes a commit that the catalog opened before the restore, at a time when `commit_every` had passed since the last commit was opened, or 30 s since the snapshot. It passes one that was opened later only if `commit_every` had passed when a rank first heard the snapshot's outcome. | No. No promise forbids a commit of a snapshot that was whole, unless its launch has rewound, and "rollback" and "retention" still check that and the step that the job went back to. A first form passed any commit that began before the restore, and two planted bugs of `test_first_commits.py` showed it to be too wide. The second was too narrow for one seed in 480: a new leader counts from the last commit that the hosts have heard of, and so does the check now. |
| The same check's excuse for a takeover's first commit | A restore that raised `NotFoundError` counts as one that has not gone back, if the catalog lacked its step when it was pinned. | No. [An earlier form](a-first-commit-beside-a-restore-of-an-absent-step.md) was refused for taking the error's word. That reader's planted bug is now a test, and is still a violation. The scripted cases replace seed 99009754, which tells another story by now. |
| The history checker's "rollback" | It passes a commit if `commit_every` can have been due by the restore's answer or the snapshot's outcome, or the job had taken no snapshot for 30 s. | No, for the same reason. It is unchanged for launches whose `commit_every` never comes due. Two new stories hold the line on either side. |
| `test_a_restore_ends_the_commit_that_a_timer_has_begun` | It asserted the bug. Now a rewind must end that commit and a restore must not, with the same times. Both must leave the restored step, under `keep_last=1`. | No. |
| `test_a_second_rollback_gets_its_step_though_a_commit_is_overdue` | All four restores must get step 1, which it did not check before. The overdue commit must follow, as a rescue. | No. |
| `test_a_rescue_that_a_reader_has_asked_for_commits_a_later_snapshot_too`, and `test_a_rescue_stays_asked_for_however_many_snapshots_follow` | Each relied on the restore to end an upload that hung. That upload now fails instead, and no timer is due, so the rescue is still the only cause of the commit. The assertions are the same. | No. |
| `test_an_earlier_release_s_job_is_not_stopped_by_this_one` | Its expected failures pass. It demands the `VersionError` that it only allowed, and has a branch and a reader too. | No. |
