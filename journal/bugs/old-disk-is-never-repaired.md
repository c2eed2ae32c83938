# A node on a slightly old disk never got its fragments back

**How it showed.** One of twelve nodes came back without six small fragments. The disks were 57% empty, but the largest checkpoint took a third of the store, and the margin stayed down for good. A tester of the fixes to the servers found it. 9c4015d had it too, and [a later fix](repair-fills-disks-while-all-nodes-are-up.md) brought it back.

**Cause.** Only a disk that had lost a quarter of its share could use the room for two saves.

**Fix.** While every node is up and writable, none is draining or new, and none is far fuller than the rest, the disks are judged as a new one is. The room for one save is always kept.
The first version asked whether every node was up only once in each round of repair. When two nodes died, repair then filled the other disks, and `test_repair_leaves_room_for_the_next_saves` failed. It now asks before each rebuild. Nobody has tried to break that.

**Test.** `test_a_disk_that_has_lost_a_little_gets_it_back_with_less_than_two_saves_free` in `tests/simulation/cases/test_repair_room.py`.

**Cost.** Such a repair may use the slack of a second save. With less than one save free, or beside a node that is down, new or much fuller, a segment that still has a margin waits as before.
