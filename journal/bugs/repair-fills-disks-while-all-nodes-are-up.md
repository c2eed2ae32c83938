# Repair filled every disk while all nodes were up

**How it showed.** One of twelve nodes came back with a smaller, empty disk. Repair filled it, and squeezed the rest onto the others, for segments that still had a margin. No save committed again (`repair_fills_disks_while_all_nodes_are_up`). A tester of the fixes to storage found it. It came from [an earlier fix](kept-steps-never-repaired.md).

**Cause.** Repair kept no room for saves while no node was down or draining, on the belief that it then only puts back what was there. A node can be up and unable to take its share.

**Fix.** The state of the nodes no longer decides. The room is waived where a stripe needs every node, since no disk can then get another's share. A new disk may still become about as full as the others, and a segment with no margin still comes before the room.

**Test.** `test_what_a_smaller_disk_cannot_take_back_never_takes_the_room_of_later_saves` in `tests/simulation/cases/test_repair_room.py`.

**Cost.** In a store with more nodes than a stripe is wide and less than two saves free, a segment that still has a margin waits for room unless a new disk can take it, as in 9c4015d. `status` counts it as waiting for a node.
