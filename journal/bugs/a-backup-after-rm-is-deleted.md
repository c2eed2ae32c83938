# A backup that is put back after `rm --all` is deleted

**How it showed.** An independent tester found it on real processes. Three idle nodes were backed up, a run was removed, and the backup was put under the current SQLite catalog. The store served, and deleted the backup's steps. With a commit before the `rm`, the store did stop, but plain `recover` listed nothing and deleted them. The released code has both. A backup of an earlier term held.

**Cause.** `durable_before` takes only a record's last version but one for durable, and `rm` is one write. So [it looks like a leader's crash](a-current-catalog-still-deletes-some-backups.md). And `_retirements` passed over a run whose newest record has no checkpoint.

**Fix.** `recover` now lists those steps and asks. For the first case, a removal leaves a receipt in the catalog, which shows that it was durable.

**Test.** Both are in `tests/integration/leader/test_disks_from_a_backup.py`.

**Cost.** `recover` also asks if most nodes have merely missed a removal.
