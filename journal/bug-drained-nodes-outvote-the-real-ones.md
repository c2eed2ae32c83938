# Drained nodes outvoted the real ones in `recover --force`

**How it showed.** A check of the operator's commands moved a store to new nodes, and lost its catalog and two nodes. The drained machines booted again, and `recover --force` chose their history, without the commits since.

**Cause.** A drained node hears of no later term, and so voted against each.

**Fix.** A node has no vote if its own record shows it draining and no witness, and a later record of that history shows it drained.

**Test.** `test_nodes_that_were_drained_long_ago_do_not_outvote_the_real_ones` in `tests/simulation/cases/test_forced_recovery.py`.

**Cost.** None.

**What is still open.** A node that was drained while it was down has no such record. Believing the later record alone would let one node of a clone take the vote from all real ones. So such nodes can still win, and `recover` then lists the steps that it would give up, and asks. The same test has this as an expected failure.
