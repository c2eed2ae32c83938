# Open: a successor overlooks the old leader's change of the witnesses, and both commit

Found by a tester's fuzzer for two leaders. Commit 12cfd57 has it too.

**How it shows.** The witnesses are four of five nodes, and two of their disks are full. A successor begins on a copy of the etcd, under the same URL, and only one disk stores its term. It is then paused or cut off. The old leader outvotes that one node, and makes a new list of three witnesses. The network splits so that each leader has most of its own list, and the disks get room. Both confirm commits, and one's are lost.

**Cause.** The successor does reach a node that holds the new list. But that record is of a term which it knows, and its version is below that of the store's record with which the successor began its own term. So `Records.is_behind` is false, and the record is overwritten.

**What was tried.** Until its displacement is final, the leader compared a node's store record of an earlier term with the version that it had loaded, and did not overwrite a newer one. It then notices the change and ends its term. But its next term loads its own record, whose version is higher again, and both leaders still commit. Any rule that lives in the coordinator's memory fails in the same way after a restart.

**What is left to try.** Either would be durable.
- The store's record could keep the version that it was based on until the displacement is final. That needs a new field, and `recover` would have to prefer a record with a lower version.
- A leader could rewrite a run's record, unchanged, before it changes the witnesses. A holder of the new list has that too, and a new term does not rewrite runs. This does not help a store without runs, or if the successor has written that run.

**How to avoid it.** Stop the old coordinators before you start one on a copy of the etcd.

**Test.** `tests/simulation/cases/test_overlooked_changes.py` has the expected failure.
