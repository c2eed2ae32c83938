# An etcd member whose /tmp was full kept the others from starting

**How it showed.** A tester of the operator's tools restarted all members while one machine's only file system was full. That member exited, and the other two waited for it. On 9c4015d they served.

**Cause.** A member needs a folder for etcd's socket, and made it in the temporary folder before it could tell the others anything.

**Fix.** It makes that folder in /dev/shm if the temporary folder takes none. It does not call itself damaged for this, since its log may be sound and the freshest.

The script then showed a second cause. etcd passed its trial on the full disk, since a trial writes nothing, and ended at its first write once it had started in earnest. So a member now also says whether its directory has a mebibyte of room. One that has none leaves the line if the rest are a majority, and then rejoins them. If they are not, it starts as before.

**Test.** `test_a_member_needs_no_usable_temporary_folder` and `test_a_member_with_a_full_disk_leaves_the_line_if_the_rest_are_a_majority`, in `tests/integration/etcd/test_etcd_comebacks.py`.

**Cost.** A full disk counts as the one bad disk that the members allow for, as a damaged one does.
