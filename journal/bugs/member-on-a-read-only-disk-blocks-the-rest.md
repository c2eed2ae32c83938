# An etcd member on a read-only disk kept the others from starting

**How it showed.** A tester of the operator's tools restarted all members with one file system read-only. That member exited, and the two sound ones waited for it for ever. On 9c4015d they did not wait for a silent member, so the outage came with [that fix](old-etcd-disk-votes.md).

**Cause.** A member said that it was damaged only if etcd failed on its directory. An error in the member's own use of the directory ended it, and so made it silent.

**Fix.** Whenever the directory gives an error of the disk, such as a read-only or full file system or an I/O error, the member tells the others that its disk is the bad one, and tries again every 3 s. Other errors, such as a lack of permission, still end it, since they say nothing against the disk. So does any error if it is the only member.

**Test.** `test_a_member_on_a_read_only_disk_holds_nobody_up_and_rejoins_once_it_can_write` in `tests/integration/etcd/test_etcd_comebacks.py`.

**Cost.** None.
