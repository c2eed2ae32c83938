# An old leader still confirmed a commit, which was lost

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

**How it showed.** The tester of [the fix for two leaders](two-leaders-give-a-stale-latest.md) cut a leader off with two of four nodes that could not store records, let a successor begin on another etcd, and mended the disks. The old leader confirmed a step that the successor never had (`old_leader_still_confirms_a_commit`).

**Cause.** The leader ruled a successor out only when a commit or a change of the witnesses began. That left three ways.
- A change of the witnesses that had waited for the disks was finished, and under the shorter list no rival seemed possible.
- A commit that had been stuck was settled.
- A leader that resumed from a pause took the nodes for up for 3 s more, and finished its commit. The tester suspected this, and the simulator showed it.

**Fix.** The former quorum stays for as long as there may be a rival. A commit is confirmed only if a rival is ruled out when its witnesses have it, and only by reports that are fresh and not ahead of the leader. An operator's change is not reported as safe while there may be a rival.

A report was fresh for three polls, so this part rested on time, which [was not enough](a-change-is-confirmed-on-earlier-polls.md). The leader now polls the nodes after the witnesses have the commit.

**Test.** `tests/simulation/cases/test_undisturbed_nodes.py` has a case for each way.

**Cost.** With several coordinators, a commit waits for the next poll if the leader has just stalled. If a rival becomes possible between its write and its witnesses, it is stuck until nodes return or `recover --force` is run.
