# An etcd member whose /tmp was full kept the others from starting

**How it showed.** A tester of the operator's tools restarted all members while one machine's only file system was full. That member exited, and the other two waited for it. On 9c4015d they served.

**Cause.** A member needs a folder for etcd's socket, and made it in the temporary folder before it could tell the others anything.

**Fix.** It makes that folder in /dev/shm if the temporary folder takes none. It does not call itself damaged for this, since its log may be sound and the freshest. If its own directory is full too, it then says so as before.

**Test.** `test_a_member_needs_no_usable_temporary_folder` in `tests/integration/etcd/test_etcd_comebacks.py`.

**Cost.** None.
