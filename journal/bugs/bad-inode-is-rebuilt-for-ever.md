# Repair tried for ever to write where a bad inode was

**How it showed.** A fragment with a bad inode was rebuilt in place every 5 s, though its segment was whole elsewhere, and `verify` never passed (`bad_inode_is_rebuilt_for_ever`). A drain whose only place lay behind a bad inode waited in silence (`drain_waits_for_ever_at_a_bad_inode`). A tester of the fixes to storage found both, in the state that [an earlier fix](one-bad-inode-takes-the-node.md) had made possible.

**Cause.** A node either took writes or did not. The leader had no way to know that it could not take one fragment, and the node found out only after it had read and coded all of it.

**Fix.** A node looks at the path first, and answers with `BadInodeError`. The leader then bars that fragment from that node, both where it gives out jobs and where it counts those that have no place. So repair turns elsewhere, `drain` exits with 6, and `status` names the node and `fsck`. A bar ends when the node has been restarted or sick, or after ten minutes. `verify` takes a file behind a bad inode for gone, so it passes if there is an intact copy.

**Tests.** `tests/simulation/cases/test_bad_inodes.py`.

**Cost.** One `stat` for each rebuild, and a new kind of error. The warning is absent for a moment after a change of leader and every ten minutes, until repair has met the inode again.
