# A drain dropped the only intact copy of a fragment

**Found** by the simulator. Two fragments of a 2+1 segment had rotted unnoticed, and one of them had an intact duplicate. The operator drained that duplicate's node, and the checkpoint was lost.

**Cause.** A drain ended once the nodes that stay listed every fragment. The drained node then emptied itself, though nobody had read those copies. The deletion of a surplus duplicate had always read the other one first.

**Fix.** The leader has each such copy checked before it lets the node go, and repair mends any that is damaged. That reads what was moved once more. The first idea was to call the story beyond the parity, and keep it out of the storm.

**Test.** `test_a_drain_has_the_copies_that_stay_read_before_it_ends`.
