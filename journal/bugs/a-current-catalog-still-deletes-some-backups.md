# A current catalog still deletes the steps of some backups

**Open.** It is what remains of [an earlier bug](current-catalog-deletes-a-backup.md). It was found by reasoning, and the simulator shows both cases. Neither was tried on real processes.

**How it shows.** All nodes' disks go back to a backup with step 1. The catalog stays as it is, and has retired step 1 for step 2. The nodes delete step 1 in two cases.

- The backup lacks only the run's very last change, here the commit of step 2. In the test, the backup has the fragments of step 2 by then.
- The disks are put back while the leader runs. No step is then left at all.

**Cause.** The catalog cannot show that its last change was durable on the voters, so the first case looks like a leader's crash. And only a new leader compares the voters' records with the catalog.

**Test,** expected to fail. `test_a_current_catalog_deletes_nothing_on_disks_from_a_backup` in `tests/simulation/cases/test_ailing_storage.py`.
