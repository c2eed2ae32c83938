# Two leaders both confirmed commits, with all disks well

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

Found by a tester of the fixes for a second leader (`two_leaders_commit_on_healthy_disks`).

**How it showed.** Of four nodes, a coordinator on a copy of the etcd heard one and lost it again. Then the network split in halves, with that node on the first leader's side. Both leaders confirmed a commit, and `recover` had to give one up.

**Cause.** Both relied on old reports. The new leader counted the node that it had lost as heard, so it began though that node never learnt its term. The old leader noticed the loss of one node before that of the other. While the second still counted as up, it shrank the quorum and also dropped the former one.

**Fix.** A leader begins only on nodes that are up and have a fresh report, unless its catalog is blank. A former quorum is dropped only once reports that were asked for after the store's record was last written rule a rival out.

**Test.** `tests/simulation/cases/test_stale_reports.py` has a case for each half.

**Cost.** A change of the witnesses can take one more poll. The nodes that a new leader must hear now have to answer at about the same time. The others are enough after the loss of one domain, as they are if the leader has never heard that domain. But a leader that hears a node and loses it, while another domain is down or emptied, now waits as if it had never heard it.
