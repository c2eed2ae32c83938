# An etcd member whose /tmp was full kept the others from starting

**How it showed.** A tester of the operator's tools restarted all members while one machine's only file system was full. That member exited, and the other two waited for it. On 9c4015d they served.

**Cause.** A member needs a folder for etcd's socket, and made it in the temporary folder before it could tell the others anything.

**Fix.** It makes that folder in /dev/shm if the temporary folder takes none. It does not call itself damaged for this, since its log may be sound and the freshest.

The script then showed a second cause. etcd passed its trial on the full disk, since a trial writes nothing, and ended at its first write once it had started in earnest. So a member now also says whether its directory has room for etcd's next log file and a mebibyte more. One that has not leaves the line if a majority with data can start without it, and then rejoins them. Otherwise it starts as before. A tester of this fix found that it had at first asked for only the mebibyte, and had counted members with no data, so that nobody served. Both have a test beside the others.

**Test.** `test_a_member_needs_no_usable_temporary_folder` and `test_a_member_with_a_full_disk_leaves_the_line_if_the_rest_are_a_majority`, in `tests/integration/etcd/test_etcd_comebacks.py`.

**Cost.** A full disk counts as the one bad disk that the members allow for, as a damaged one does.
