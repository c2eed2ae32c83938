# A backup that is put back after `rm --all` is deleted

**Open,** but for `recover`.

**How it showed.** An independent tester found it on real processes. Three idle nodes were backed up, a run was removed, and the backup was put under the current SQLite catalog. The store served, and deleted the backup's steps. With a commit before the `rm`, the store did stop, but plain `recover` listed nothing and deleted them. The released code has both. A backup of an earlier term held.

**Cause.** `durable_before` takes only a record's last version but one for durable, and `rm` is one write. So [it looks like a leader's crash](a-current-catalog-still-deletes-some-backups.md). And `_retirements` passed over a run whose newest record has no checkpoint.

**Fix.** `recover` now lists those steps and asks. For the first case, a removal could write the record once more before it answers, which would show that it was durable. That has not been tried.

**Test.** Both are in `tests/integration/leader/test_disks_from_a_backup.py`. `test_the_store_waits_for_an_operator_if_the_backup_lacks_only_the_removal` is expected to fail.

**Cost.** `recover` also asks if most nodes have merely missed a removal.
