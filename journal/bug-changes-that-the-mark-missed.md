# Two leaders committed after changes that the change mark missed

The developer of [the mark](bug-successor-overlooks-a-change-of-witnesses.md) suspected these, and a developer of the leader showed them in the simulator. In each, a successor is started on a copy of the etcd under the same URL while the old leader runs, and is paused just as it begins.
The tests are in `tests/simulation/cases/test_unmarked_changes.py`.

## A forced list had no mark

**How it showed.** The old leader lost four of seven nodes, and an operator ran `recover --force`. The successor woke with those four and one of the three others. Both leaders confirmed commits.

**Cause.** Only a change with a former quorum wrote the mark, and a forced one has none.

**Fix.** A forced change in a serving store writes the mark too. The successor stops when it reaches any node of the new list. If it reaches none, both still commit, which is why `--force` is only for nodes that are gone for good.

**Test.** `test_they_do_not_both_commit_if_the_old_leader_s_list_was_forced`.

**Cost.** Such a recovery makes one more synced write on each node.
