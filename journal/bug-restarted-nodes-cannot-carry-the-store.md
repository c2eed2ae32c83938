# Nodes that had restarted could not carry the store through a loss

**How it showed.** The tester of [the fix for two leaders](bug-two-leaders-give-a-stale-latest.md) restarted two of six nodes, and much later killed three others. Restores and saves stopped (`restarted_nodes_cannot_carry_the_store`). One last poll by a deposed leader did the same to every node, and a node that joined during the term never counted. That fix had caused this.

**Cause.** A node ruled a successor out only if its tenure was the one from the start of the term.

**Fix.** The leader renews a node's tenure once most witnesses have been polled after that tenure began, and know its term (`quorum.with_harmless_tenures`). That alone would overlook a successor whose term no disk has stored. So every poll names the number that the caller's term has or will have, a node remembers the highest, and nothing is renewed while a node reports a higher one than the leader's.

**Test.** `tests/simulation/cases/test_undisturbed_nodes.py`.

**Cost.** `PollNode` and `Tenure` each have a new field.

**What is open.** A node forgets that number when it restarts. So an old leader gives an older step if all of this happens in turn: a successor begins on a copy of the etcd while no disk can store its term, it is paused, the nodes restart and serve the old leader, and a partition gives the successor most of them. Without the renewal that was refused, but ordinary restarts stopped the store, which is far likelier. A fix is left to try: a leader whose term has reached no disk could begin anew when it finds the nodes restarted. The same file has the expected failure.
