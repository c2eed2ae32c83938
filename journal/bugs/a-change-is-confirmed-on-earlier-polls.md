# A leader confirmed a change on polls from before it was witnessed

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

A reader of [an earlier fix](old-leader-still-confirms-a-commit.md) suspected this of an operator's changes and of the list of witnesses. The simulator showed both, and a commit too.

**How it showed.** A coordinator on a copy of the etcd was elected, and waited for nodes. It got half of them, and began, while the old leader's record was on its way to the other half. The old leader confirmed the commit or the `keep`, or finished making its half the quorum. The successor never saw that, and committed too.

**Cause.** The old leader ruled a successor out by reports that were up to three polls old, or by which nodes still counted as up. That assumed that a successor needs longer to begin, but one that is already elected needs only one poll.

**Fix.** Only polls that were made after the witnesses had the change count (`Records._until_safe`). Either they show the successor, or it has yet to poll the nodes, and then finds the change. A change of the witnesses is finished by the same rule. Nor is one begun on nodes that have missed several polls: a leader that was cut off from four of six nodes dropped the first that timed out, and so let a standby take over that could not commit.

**Test.** `tests/simulation/cases/test_overlapping_terms.py` has a case for each of the three. `test_a_leader_that_can_still_commit_stays_if_its_standby_could_not_begin` in `test_partitions.py` showed the change that was begun.

**Cost.** With several coordinators, each commit, `keep` and rewind takes one more poll of the nodes, and waits until most have answered. A store with one coordinator makes no further poll.
