# Nodes that had restarted could not carry the store through a loss

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

**How it showed.** The tester of [the fix for two leaders](two-leaders-give-a-stale-latest.md) restarted two of six nodes, and much later killed three others. Restores and saves stopped (`restarted_nodes_cannot_carry_the_store`). One last poll by a deposed leader did the same to every node, and a node that joined during the term never counted. That fix had caused this.

**Cause.** A node ruled a successor out only if its tenure was the one from the start of the term.

**Fix.** The leader renews a node's tenure once most witnesses have been polled after that tenure began, and know its term (`quorum.with_harmless_tenures`). That alone would overlook a successor whose term no disk has stored. At first the nodes remembered its term's number, which a restart erased. Now [the successor notices the renewal](a-new-leader-does-not-displace-the-old-one.md).

**Test.** `tests/simulation/cases/test_undisturbed_nodes.py`.

**Cost.** None is left.
