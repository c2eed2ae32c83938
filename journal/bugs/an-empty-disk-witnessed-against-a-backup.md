# An empty disk was the witness against disks from a backup

An independent tester found it on real processes. The released code loses those steps too.

**How it showed.** Under a running leader, two disks went back to a backup and the third was emptied. The nodes deleted the backup's step.

**Cause.** The leader left the old disks alone, but let their answers confirm it for the empty one. That caught up, and then counted as a voter with a current disk.

**Fix.** A node that comes back with less than it held needs a witness, also if it is empty. The term then ends, and nothing is deleted.

**Test.** `test_an_empty_disk_is_no_witness_against_disks_from_a_backup` in `tests/simulation/cases/test_ailing_storage.py`.

**Cost.** An emptied disk catches up one or two polls later.
