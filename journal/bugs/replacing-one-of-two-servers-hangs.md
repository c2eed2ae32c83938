# Open: a store of two domains needs `recover --force` after losing one

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

**How it showed.** A reader who followed the runbooks found it. One of two nodes died, a new one was added, and the dead one was drained. `drain`
never ended, and saves failed.

**Cause.** Both nodes are witnesses, and a change of the witnesses needs two of them.

**Fix.** Only half: `drain` now ends, and names `recover --force`. Saves still wait for that, or for a node on an empty disk under the dead one's
name.

**Why the drain must not force it.** Let A and B be the witnesses, B the dead one and C its replacement. Suppose that the drain made A and C the witnesses, and that a step committed on them. Now the catalog is put back to before B died, B returns, and A and C are silent. The new leader sees an old catalog and B, which agree. That is just what it sees if nothing had happened but the death of A, where it must serve, since a store outlives any one domain. So it would give an older step as the latest. Only a record on B could prevent that, and B is dead. A fault may cost time but never a right answer, so this risk is left to `recover --force`, whose manual names it.

**Test.** `tests/simulation/cases/test_told_the_truth.py::test_a_store_of_two_domains_saves_again_once_its_dead_node_is_replaced_and_drained`, which
is expected to fail.

**Cost.** None.
