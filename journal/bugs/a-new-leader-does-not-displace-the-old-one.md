# A new leader did not make sure that the old one could not go on

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

Testers of [the fix for two leaders](two-leaders-give-a-stale-latest.md) found the first case, and suspected the next two. The simulator showed all four.

**How it showed.** In the first two, the successor is on a copy of the etcd.
- It began while no disk could store its term, and was paused. The nodes restarted and served the old leader, and a partition followed. Whichever of the two then committed, the other gave an older step.
- It lost a node just before it began, and that node restarted. Both leaders confirmed commits.
- A coordinator that was paused between its election and its reading of the catalog polled the nodes once when it woke. The real leader then stalled after the loss of half of them.
- A leader whose term no disk could store stalled after the loss of half of its nodes.

**Cause.** A leader that reaches few nodes goes on if those are undisturbed. A successor relied on having disturbed them, but the old leader renews a tenure whenever most witnesses answer it. Only a term's number in the nodes' memory barred that. A restart erased the number, and a coordinator that never began could leave one.

**Fix.** The number is gone. Instead a leader lists, restores and commits without some nodes only once it has displaced its predecessor there (`quorum.has_displaced`). It *holds* a node from the first report of the node's present tenure, and for good once a report with that tenure has its term. It must hold half of the witnesses, in enough domains for a commit, and must have polled all but `silent_max` domains since it has held them. Nodes that answer now count as polled.

To commit or to renew a tenure with most witnesses, the old leader must poll a node of that half. That node either shows it the new term, or changes its tenure, and the successor must then poll the others again. So each tenure that the old leader trusts began before the successor's polls, which have disturbed all but `silent_max` domains. That leaves it too few. No clock is compared, and no disk has to take a write, so the rule that most witnesses must have stored the term is gone too.

**Test.** `tests/simulation/cases/test_overlapping_terms.py` has the second and third case, and `test_undisturbed_nodes.py` the other two.

**Cost.** With several coordinators, a term begins one round of polls later, or up to a second later if a node has just fallen silent. If no disk could store the term, more domains are down than a new leader may do without, and so many others restart that it holds less than half, the store stalls until nodes return. `PollNode` and `Tenure` each lose a field.

**A check that was replaced.** The expected failure of the first case made the successor commit beyond the partition, and then asked the old leader. But the old leader sees only a restart of all nodes and the loss of four, where another case requires it to serve. So it is the successor that must wait. The new case fails if either leader gives a step older than the last commit, with the job on either side. It also requires the successor to commit once the partition has healed.
