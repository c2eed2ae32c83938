# Two leaders both committed if one inherited an unfinished change of the witnesses

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

Found by a tester of [the fix for a stall](displacing-stalls-a-sound-store.md), which had reopened it. Commit 12cfd57 has it too.

**How it showed.** With four nodes and full disks, the leader lost two nodes, wrote a shorter list of witnesses that no disk stored, and died. A rival began on an earlier copy of the etcd, and then lost the other two nodes. The first coordinator restarted with those, and the disks got room. Both confirmed commits, and the rival's was lost in the end.

**Cause.** `quorum.has_displaced` looked only at the current quorum, on the ground that any earlier leader needs it. A leader on a copy from before the change has only the former one.

**Fix.** A leader must displace its predecessor in the former quorum too, unless one of two things rules such a rival out.
- The silent nodes are fewer than half of the former witnesses, or in too few domains for a commit. The leader that wrote the change had displaced all before it for good, and every later leader in our catalog has the change. So the rival's term is unknown to us. If half have stored that term, a node that answers shows it. If not, the rival's own displacement is not final, so it must keep holding half, and our polls disturb one of those. This is why two dead nodes of six still stop nothing.
- Nodes in more than `silent_max` domains call only this coordinator, so no other could have begun. Like the rule for successors, this trusts that their `--store` has not been changed meanwhile.

**Test.** `tests/simulation/cases/test_unfinished_changes.py`.

**Cost, which is open as a stall.** With several coordinators, if half of the witnesses die while no disk takes writes, and the leader then changes, the new one neither restores nor commits until one of them returns. It sees exactly what the restarted coordinator saw above, where a restore would have given an older step than the rival had confirmed. The same file has the expected failure. No format or message changes.
A tester of this fix showed that one full disk is enough, and so is a leader that dies within half a second of the change (`half_dead_on_full_disks_stops_the_next_leader`). Commit 12cfd57 served there. The fix stays, since the old bug lost commits.
