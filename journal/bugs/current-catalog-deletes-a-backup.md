# A current catalog deleted the steps on disks from a backup

**How it showed.** A reader of the manual listed it as a documented loss. On real processes, all nodes went back to a backup with step 1, while the catalog had step 2. The store started, and deleted every fragment.

**Cause.** A new leader checked only that the voters knew the last term. A backup from that same term passed, and the catalog then declared its saves dead.

**Fix.** A record's changes are made one after the other, so each proves that a majority held the one before. The leader asks of that version of every run what it asks of the last term. If no voter in reach holds it, the leader waits. If a recovery quorum lacks it, the store raises `CatalogLostError`.

[A later fix](a-current-catalog-still-deletes-some-backups.md) covers a backup that lacks only the last change, and a leader that runs on.

**Test.** `tests/integration/leader/test_disks_from_a_backup.py`.

**Cost.** A new leader whose only majority is of one old disk and of voters that lag waits for one more voter.
