# Repair never mended kept steps on a replaced disk

**How it showed.** After a disk's replacement, repair rebuilt each run's latest step and stopped, with 65% of the new disk free. The next lost node took the kept steps. A drain onto a new disk was refused in the same way (`kept_steps_never_repaired`). The review of 9c4015d found it.

**Cause.** Repair kept room for two saves of the largest run on every disk at all times, and only a run's latest step could use it.

**Fix.** The room guards against squeezing the share of absent nodes onto the others, so it is no longer kept against a stripe that needs every node. (At first it was waived whenever all nodes were up, which [was wrong](repair-fills-disks-while-all-nodes-are-up.md).) Any segment with no margin may use it for one fragment, and a new disk may become about as full as the others. Disks with room still come first. The leader knows a new disk by having seen it underfilled, so after a change of leader late in such a repair, the rest waits for room unless it has no margin or its stripe needs every node.

**Test.** `tests/simulation/cases/test_repair_room.py`.

**Cost.** If nodes are down and the others cannot hold their share, repair can fill the disks for segments with no margin. Saves then fail until a node is back or steps are removed.
