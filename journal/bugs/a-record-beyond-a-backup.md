# A leader went on writing records in a store that had been put back

Found by an independent tester, and the last two ways by a reviewer of the design.

**How it showed.** A run with steps 1 to 6 was put back to step 3. It then listed steps 4 to 6, which were absent, and deleted the others. If another writer had brought the backup to the same number, the old one replaced its history. And compacting deleted all records of a backup.

**Cause.** `RunLog` knew a record by its number, and compacted by its last listing.

**Fix.** It compares ids: before a write, after it, and in each look. A writer takes back a record whose predecessor is not the stored one, and readers refuse such a record. Compacting looks first. A run with saves and no records raises, where it looked empty. [Numbered records](../numbered-records.md#storage-that-goes-back) has the reasons.

**Test.** `tests/simulation/cases/test_backups.py`.

**Cost.** A change makes three more reads, of which one adds a round trip, and a look makes one more. A run that has lost the record before its newest raises until that is put back.
