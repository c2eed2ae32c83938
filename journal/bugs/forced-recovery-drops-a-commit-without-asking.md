# `recover --force` dropped a commit that it had not listed

**How it showed.** The review of 9c4015d committed a step on three of six nodes, rolled the catalog back and emptied one of the three. The other two were up, but refused. `recover --force` listed no deletion, and the step was gone. A tester later met the same with drained nodes that had booted again and outvoted the real ones (`drained_nodes_outvote_the_real_ones`).

**Cause.** `recovery.plan` worked the deletions out only from the catalog and from the nodes that it believed.

**Fix.** With `force`, each checkpoint that a node of this store's id knows and the plan lacks is a deletion, unless that node's record is an ancestor of the plan's. So nothing changes without consent. Without `force`, the nodes that are heard already include a witness of every commit.

**Test.** `tests/simulation/cases/test_forced_recovery.py`, which also follows the runbook and gets the step back.

**Cost.** If a node of a clone is about, `recover --force` now also asks about the clone's checkpoints.

**Checks that were replaced.** Two tests in `test_cloned_store.py` required that `--force` lists no deletion when it leaves out a node that has a witness's name and an unknown step:
`test_force_does_not_let_one_node_outvote_the_few_others_that_answer` and `test_force_does_not_let_a_copy_s_node_replace_an_intact_catalog_while_the_real_nodes_are_down`.
A real witness that has moved to another address looks just the same, so that was this bug. They now require that exactly that step is listed, and that the plan still takes nothing from that node.
