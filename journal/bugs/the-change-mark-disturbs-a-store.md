# Open in part: the change mark disturbed a store

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

Found by a tester of [the fix that added the mark](successor-overlooks-a-change-of-witnesses.md), which caused both of these.

**A job could use the mark's name** (`reserved_run_name`). Its launch overwrote the mark, and it was told that the store had forgotten it. The leader now refuses that name when a launch joins. That costs nothing.

**Open with several coordinators: a node that `recover --force` gave up can stop the store when it returns** (`given_up_node_stops_the_store`). It knows of a later change of the witnesses than the nodes that were recovered from, so its mark is newer than the catalog's. Nothing is lost, and a second `recover --force` ends the stop. Commit 12cfd57 went on serving, unless that node also had a newer record of some run.
If the nodes list only one coordinator, a forced recovery now writes a new mark once its term has begun. That costs one more synced write on each node, and up to 3 s if their disks hang.
With several, the stop stays on purpose. The node's mark may be that of a leader which still serves the nodes that were given up, and a newer mark would let both go on.

**Tests.** `tests/simulation/cases/test_change_mark.py` has the test of the name, and that of the returning node, which is an expected failure with two coordinators.

**Also open: the first mark can take a disk's last free block** (`first_mark_takes_the_last_block`). If every disk has exactly one, the change stays unfinished, and `rm --all` is refused until a disk has room. Restores work. It showed twice on real disks. The simulator shows it once files take whole blocks: `test_the_first_change_mark_leaves_that_block` in `tests/simulation/cases/test_verbs_on_full_disks.py` is the expected failure. A forced recovery can write the first mark too.
A store could write its first mark when it is made. That was not tried, since the first record of any new run takes the block in the same way.
