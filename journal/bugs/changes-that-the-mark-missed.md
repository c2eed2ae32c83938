# Open in part: two leaders committed after changes that the change mark missed

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

The developer of [the mark](successor-overlooks-a-change-of-witnesses.md) suspected these, and a developer of the leader showed them in the simulator. A tester of the operator's tools found the second on real processes too. In each, a successor is started on a copy of the etcd under the same URL while the old leader runs, and is paused just as it begins.
The tests are in `tests/simulation/cases/test_unmarked_changes.py`.

## A forced list had no mark

**How it showed.** The old leader lost four of seven nodes, and an operator ran `recover --force`. The successor woke with those four and one of the three others. Both leaders confirmed commits.

**Cause.** Only a change with a former quorum wrote the mark, and a forced one has none.

**Fix.** A forced change in a serving store writes the mark too. The successor stops when it reaches any node of the new list. If it reaches none, both still commit, which is why `--force` is only for nodes that are gone for good.

**Test.** `test_they_do_not_both_commit_if_the_old_leader_s_list_was_forced`.

**Cost.** Such a recovery makes one more synced write on each node.

**Open: a leader that has yet to displace its predecessor forces its list without a mark.** Its mark would have a higher version than any of the predecessor's, and so would hide those from it. That would only trade one pair of leaders for another, so the fix leaves this case out.
`test_nor_if_most_disks_could_not_store_that_leader_s_term` is the expected failure.

## A recovery did not count nodes that joined after the copy was made

**How it showed.** Three nodes joined a store of four, and the old leader then lost the first four one after another. The successor found the mark and stopped. `recover` heard all four nodes that it knew, and succeeded. Both leaders confirmed commits.

**Cause.** The successor had overwritten the only record that named the new nodes.

**Fix.** The mark's body has the new quorum. A recovery that finds only a newer mark must also hear enough of that one, and names the nodes that it lacks.

**What was rejected.** A leader could keep the store's record from a node that has a newer mark. But one that has just woken sends it before it has polled.

**Test.** `test_a_recovery_waits_for_witnesses_that_joined_after_the_copy_was_made`.

**Cost.** The mark grows by a name and a domain for each witness. Earlier versions ignore the field, so the format's number stays, and a mark of theirs counts as it did.

**Open: the recovered catalog keeps its own list.** If the successor hears the new witnesses for `recover`, and loses them before its next term has reached them, both leaders commit again. The recovery would have to take the marked quorum over as a former one.
That needs a store's record which no term has written, and one former quorum more than a record can have if the copy was made during a change. It was not built. `test_they_do_not_both_commit_if_the_successor_loses_those_just_after_its_recovery` is the expected failure.
