# Drained nodes outvoted the real ones in `recover --force`

**How it showed.** A check of the operator's commands moved a store to new nodes, and lost its catalog and two nodes. The drained machines booted again, and `recover --force` chose their history, without the commits since.

**Cause.** A drained node hears of no later term, and so voted against each.

**Fix.** A node has no vote if a later record of its own history shows it drained, and something bears that record out. That is the node's own record, if it shows the node draining and no witness. A node that was drained while it was down has no such record, so most of the later record's witnesses will do too.

Fewer nodes than that could be a clone's, in which the real nodes' names were drained. So `recover --force` then takes the vote twice, with and without the nodes that are said to be drained. If they would cost the others their history, it changes nothing, whatever consent it has, and names both groups. The operator stops one of them.

**Test.** `test_nodes_that_were_drained_long_ago_do_not_outvote_the_real_ones` and `test_nor_do_they_if_most_of_the_real_ones_are_lost` in `tests/simulation/cases/test_forced_recovery.py`.

**Cost.** In the second case, the operator has one more step to take. If most witnesses of a clone in which the real nodes were drained call the real coordinator, `--force` now believes them, as a plain `recover` always did.

Nodes that were only dead, and never drained, are still the store's own and keep their vote. If they win, `recover --force` [lists the steps that only the others know, and asks](forced-recovery-drops-a-commit-without-asking.md).
