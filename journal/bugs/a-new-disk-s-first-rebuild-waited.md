# A new disk's first rebuild waited five seconds

**Found by** the simulated case `test_a_large_repair_does_not_wait_for_the_link_of_the_new_disk`, after unrelated changes had shifted its timing. The faulty code was older.

**How it showed.** After a disk was replaced, one checkpoint lacked a fragment for about six seconds. All the others were whole within two. Two seeds of five showed it.

**Cause.** A new disk is up before it has taken the leader's term, and refuses a rebuild that comes in between. Repair waited for it to catch up and did not blame it, but still held the refused job back for five seconds, as after a real failure.

**Fix.** Once the node has caught up, the job is free for the next round. It costs nothing.

**Test.** That case, unchanged, fails without the fix.
