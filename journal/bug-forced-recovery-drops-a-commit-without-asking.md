# `recover --force` dropped a commit that it had not listed

**How it showed.** The review of 9c4015d committed a step on three of six nodes, rolled the catalog back and emptied one of the three. The other two were up, but refused. `recover --force` listed no deletion, and the step was gone.

**Cause.** `recovery.plan` worked the deletions out only from the catalog and from the nodes that it believed.

**Fix.** With `force`, each checkpoint that a node of this store's id knows and the plan lacks is a deletion, unless that node's record is an ancestor of the plan's. So nothing changes without consent. Without `force`, the nodes that are heard already include a witness of every commit.

**Test.** `tests/simulation/cases/test_forced_recovery.py`, which also follows the runbook and gets the step back.

**Cost.** If a node of a clone is about, `recover --force` now also asks about the clone's checkpoints.
