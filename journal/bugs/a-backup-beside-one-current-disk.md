# A current catalog deleted a backup's steps beside one current disk

**Who found it.** The second reader of [an earlier fix](a-current-catalog-still-deletes-some-backups.md).

**How it showed.** Two disks of three went back to a backup with step 1. The third disk and the catalog had retired that for step 2. The nodes deleted step 1, and step 2 could not be read from one disk.

**Cause.** One voter with the newer record was enough for the others to catch up. By their records, they may only have lagged.

**Fix.** The fragments tell the two cases apart: a commit can be read without a voter that has lagged, and without one more domain. So the leader reads the run's latest manifest and counts its fragments, before a node gives up a step for it.

- A new leader does so if most voters lack a change of the run. While the latest step cannot be read, its term does not begin, and it says why.
- A running leader does so for a node that has gone back, unless most voters have newer disks. If most voters are held back so, its term ends.

| Option | Why not |
|---|---|
| Check whenever most voters are not known to have the change | One voter that lags and others that are down would stop a store which has its majority. |
| Serve, and set the old records aside | Nothing would release them after a mere outage, and no verb brings their steps back. |

**What is left.** A voter that is down while the term begins, or has been down since the backup, looks like one that lags. So a leader that starts beside the current disk and only some of the backup's can still delete the backup's steps. After an `rm`, nothing newer is missing, so the removal stands.

**Tests.** `test_one_current_disk_does_not_cost_a_backup_the_only_step_that_can_be_read` in `tests/simulation/cases/test_ailing_storage.py`, which has the late disk as an expected failure, and `test_a_backup_s_steps_stay_beside_one_current_disk` in `tests/integration/leader/test_disks_from_a_backup.py`.

**Cost.** If one of three voters gets an old disk while another is down, and the latest step needs that other, commits wait until it is back.
