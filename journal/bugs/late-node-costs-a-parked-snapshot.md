# A node that returned later than the hosts cost a parked snapshot

> **Replaced in part.** A stranded snapshot [is no longer parked](../no-parking.md), so the mechanism that this page mends is gone.

Found by a tester of [the fix that parks snapshots](stranded-snapshot-is-freed-unsaved.md). It is fixed only in part.

**How it showed.** One node was down for 45 s as the hosts that had been cut off returned. The restart resumed from the last commit, though that node came back intact.

**Cause.** A commit waits 10 s for nodes that it needs, and its abort deletes the parts. Other snapshots are then uploaded again, but the hosts had freed this one.

**Fix.** The commit of a parked snapshot waits for two minutes.

**Test.** `test_it_outlasts_a_node_that_returns_later_than_the_hosts` in `tests/simulation/cases/test_parking.py`.
The planted bug that skips this check in `tests/simulation/planted.py` has the call's new text, and is otherwise the same.

**Cost.** If the node never returns, a restart or a drain waits up to 110 s longer.

## What is left

The commit [now rebuilds that node's fragments](parked-parts-are-not-rebuilt.md). If no other node can take them, a node that stays away for longer still costs the snapshot, and the restart warns.
The leader cannot tell whether the hosts have freed their parts. If they have not, a second upload would succeed, and it must come within the five minutes for which a restart waits.
