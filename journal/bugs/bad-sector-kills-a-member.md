# A bad sector killed an etcd member at every start

**How it showed.** A tester of the fixes made one sector of a `.snap` file unreadable. The member died of SIGBUS at every start and logged nothing, and after a power cut the other two waited for it for ever.

**Cause.** The member mapped its files into memory, to look for the members' addresses in them.

**Fix.** It reads them, and passes over a file that gives an error. If no other file shows that the directory is its own, it deletes nothing, and tells the others that its disk is the bad one.

**Test.** `test_a_member_knows_its_directory_though_one_file_cannot_be_read` in `tests/integration/etcd/test_etcd_comebacks.py`. A folder stands in for the bad sector there.

**Cost.** None.
