# Open: a woken leader overlooks a pin that its successor gave on a copy of the etcd

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

Found by a tester of [the fix for undone pins](undone-pin-gives-ranks-different-steps.md). Commit 12cfd57 has it too.

**How it shows.** Every disk is full, and the leader is paused. A coordinator on a copy of the etcd, under the same URL, gives rank 0 step 1. That rank goes away, and that coordinator is stopped. The old leader wakes, the disks get room, and another job commits step 2. Rank 1 then gets step 2 from the same restore.

**Cause.** A leader doubts a restore only if the launch's muster is from an earlier term. The old leader's term never ended, and no disk has the successor's term or its pin. The only trace is that the nodes' tenures have changed.

**What was tried.** Both attempts end the term when half of the witnesses have a new tenure, so that the next term waits for the missing ranks and lets the restore expire. Both pass the test below.
- *Counting only nodes that another leader has polled, and that have not restarted.* The wrong answer is back if the nodes restart before the old leader wakes, since they keep that count in memory.
- *Counting restarts too.* That closes this case as well, but stops stores that have no second leader. With seven domains and read-only disks, three nodes died in turn and the other four restarted. The leader serves on there today. With the rule its term ended, no new one could begin, and nothing was restored.

A fix would have to call a new muster within the term, and to doubt restores by the time of that muster and not by its term. That was not tried. It would also make a launch that has lost a rank expire after any restart of many nodes.

**How to avoid it.** Stop the old coordinators before you start one on a copy of the etcd.

**Test.** `tests/simulation/cases/test_woken_leaders.py` has the expected failure.
