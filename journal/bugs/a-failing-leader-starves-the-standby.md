# A leader that could not serve kept a healthy standby from leading

Found by a tester of the operator's tools (`failing_leader_starves_the_standby`, `old_standby_keeps_the_lead_for_ever`).

**How it showed.** The whole store hung until somebody stopped one coordinator. Either that one's path to etcd or to the nodes dropped packets of over 1,500 bytes, or it was of an earlier release and could not read the records.

**Cause.** A coordinator whose term has ended claims its own key again at once, which also removes the challenge. A standby needed the key unchanged for 2 s. And a leader measured its connections to the nodes with small messages only.

**Fix.** A standby claims the key with no challenge once it has seen the same coordinator begin three more terms within five minutes, or two if its last call to it failed. That is the standby's rule, so it also works against an earlier release. It must reach a node. Safety rests on the key alone, as before.

At first the new leader handed the lead straight back if the failing one reached one node more (`healthy_leader_gives_way_to_the_failing_one`). Now a coordinator whose last two terms ended within ten minutes is held off like one that has stepped down.

A case of the second reader shows that the failing one can still get the lead back once before that. Holding a coordinator off after any single term cured it (9d871441), and **was undone**: a tester showed that one which had only been paused then got no lead back from a leader that could not save (`paused_once_gets_no_lead_back`). That stall of ten minutes is the worse bug, and a deposed coordinator does not know which of the two it is. The case is an expected failure, and the pause has a test.
The same stall came after two ended terms. So a leader that reaches nodes in only one domain now gives way to a standby that reaches more, even if that one is held off.

Every 5 s, a coordinator's ping of a node carries 10 kB both ways, and so does every ping after one of those has failed. A node that calls but does not answer the pings no longer counts as reached, so the leader gives way.

**Test.** `tests/simulation/cases/test_failing_leaders.py`.

**Cost.** Each coordinator sends each node 2 kB a second more, and gets as much back. A leader that begins three terms for good reasons, such as several runs of `recover`, can lose the lead, which costs one more term. A bad path to etcd still stops the store for up to two minutes, since a write is tried for 30 s. If the failing coordinator is the better connected, that repeats every ten minutes until it is stopped. **That is open,** and the same file has its expected failure.

**Also open.** A leader that reaches only one domain keeps the lead if the standby reaches two but fewer nodes (`one_domain_leader_keeps_the_lead`, from a tester of the last rule). Commit 12cfd57 does so too. It now gives way if the standby reaches as many, which no rule sends back. That costs a change of leader.
With fewer nodes it stays on purpose. A standby with two of eight nodes could not store its term on half of the witnesses, so it would commit nothing either, and might lose the restores that still work. The test and the expected failure are in `tests/integration/leader/test_giving_way.py`.

**Also open, and a cost of the hold-off after two ended terms.** If the successor is then cut off from that coordinator and from a few hosts, their job waits until the ten minutes are over. Commit 9c4015d held off only one that had stepped down.
The rule stays, since without it a failing leader takes the lead straight back and stops every job. `test_one_whose_terms_have_ended_gets_the_lead_from_a_leader_that_a_host_has_lost` is the expected failure.

`test_a_standby_that_reaches_no_node_leaves_the_lead_to_one_that_keeps_beginning_new_terms` fails if a standby need not reach a node to take over.
