# Open: a store of two domains needs `recover --force` after losing one

**How it showed.** A reader who followed the runbooks found it. One of two nodes died, a new one was added, and the dead one was drained. `drain`
never ended, and saves failed.

**Cause.** Both nodes are witnesses, and a change of the witnesses needs two of them.

**Fix.** Only half: `drain` now ends, and names `recover --force`. Saves still wait for that, or for a node on an empty disk under the dead one's
name. Letting `drain` force the change would weaken the argument in witnesses.md, and was not tried.

**Test.** `tests/simulation/cases/test_told_the_truth.py::test_a_store_of_two_domains_saves_again_once_its_dead_node_is_replaced_and_drained`, which
is expected to fail.

**Cost.** None.
