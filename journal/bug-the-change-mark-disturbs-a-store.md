# Open in part: the change mark disturbed a store

Found by a tester of [the fix that added the mark](bug-successor-overlooks-a-change-of-witnesses.md), which caused both of these.

**A job could use the mark's name** (`reserved_run_name`). Its launch overwrote the mark, and it was told that the store had forgotten it. The leader now refuses that name when a launch joins. That costs nothing.

**Open: a node that `recover --force` gave up can stop the store when it returns** (`given_up_node_stops_the_store`). It knows of a later change of the witnesses than the nodes that were recovered from, so its mark is newer than the catalog's. Nothing is lost, and a second `recover --force` ends the stop. Commit 12cfd57 went on serving, unless that node also had a newer record of some run.
No fix was tried. A forced recovery could write a new mark. The mark stays, since the old bug lost commits.

**Tests.** `tests/simulation/cases/test_change_mark.py` has the test of the name, and the expected failure.

**Also open, with no test: the first mark can take a disk's last free block** (`first_mark_takes_the_last_block`). If every disk has exactly one, the change stays unfinished, and `rm --all` is refused until a disk has room. Restores work. It showed twice on real disks, and one attempt to show it in the simulator did not.
