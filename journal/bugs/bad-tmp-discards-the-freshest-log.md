# An etcd member gave up a sound log for a fault of its /tmp

**How it showed.** A tester of the fixes gave one member an old disk, and the member with the freshest log a /tmp that was read-only or had no inodes left. That member called itself damaged, the others started without it, and a committed write was lost. The nodes noticed, and `recover` brought the step back. Commit cc5024c has the case of the inodes, and [a later fix](member-on-a-read-only-disk-blocks-the-rest.md) added the other.

**Cause.** A trial of etcd also fails if it cannot make its sockets, and any error of a disk was blamed on the member's own.

**Fix.** An error in the folder for the sockets ends the member, and so does a failed trial if that folder takes no files. The others then wait for it. At its next start it tries the temporary folder, and uses /dev/shm if that is no good.

**Test.** `test_a_fault_of_the_temporary_folder_is_not_blamed_on_the_member_s_disk` in `tests/integration/etcd/test_etcd_comebacks.py`.

**Cost.** Such a member needs one more start.
