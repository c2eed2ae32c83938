# A successor overlooked the old leader's change of the witnesses, and both committed

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

Found by a tester's fuzzer for two leaders. Commit 12cfd57 has it too.

**How it showed.** The witnesses were four of five nodes, and two of their disks were full. A successor began on a copy of the etcd, under the same URL, and was then paused or cut off. The old leader made a new list of three witnesses. The network split so that each leader had most of its own list, and the disks got room. Both confirmed commits, and one's were lost.

**Cause.** The successor did reach a node that held the new list. But only the store's record showed the change, and a new term rewrites that record with a higher version. So `Records.is_behind` was false, and the record was overwritten.

**Fix.** The transaction that begins a change of the witnesses also rewrites the *change mark*, which is the record of an empty run that is never listed. Nodes get it before the store's record, like any run's. A new term leaves it alone, and a leader changes the witnesses only once it has displaced its predecessor for good. So a node that has had the new list shows the successor that its catalog is behind, also after either has restarted. The successor then stops, as it does when it finds a commit.

`recover` would then have taken the mark, kept the successor's own list, and let both commit after all. So if it finds a newer mark but no newer store's record, it counts every node as a witness, and names those that it lacks.

**What was rejected.**
- A comparison with the version that the leader had loaded lives in memory. It ended one term, and the next term overlooked the change again.
- The old leader could hold back, or begin a higher term, once it has outvoted a node. But it need never see the successor's term, as the second test shows.
- Rewriting a user's run does not help a store without runs, or if the successor has written that run.
- With the mark in a transaction of its own, the copy of the etcd or a crash could come between the two.

**Test.** The three cases of `tests/simulation/cases/test_overlooked_changes.py` fail without the fix.

**Cost.** There is one more small record in the catalog and on each node, and one more synced write on each node when the witnesses change. No record has a new field, and an older release takes the mark for an empty run. A rollback of the catalog that undoes only a change of the witnesses now stops the store for `recover` even if the one node that knows of it returns after the next term has begun, as it does for a pin. Such a recovery, or one of a catalog whose mark is damaged, also counts nodes that died long ago as silent, and so may need `--force`.

**What it does not cover.** [A later page](changes-that-the-mark-missed.md) has the changes that the mark missed.

**A check that was replaced.** `test_an_emptied_node_does_not_keep_the_record_of_the_store_without_those_of_the_runs` empties a disk as the store's record is sent alone. The first write of a change now comes with the mark, so the test waits for the second, which finishes the change. Its checks are the same.
