# After `rm` beside a stuck commit, the commit retired a step within `keep_last`

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

**How it showed.** With `keep_last=4`, steps 1 to 4 and a stuck commit of step 5, an operator removed 2 and 3. Once the commit had settled, step 1 was gone too. A tester of the fixes to the servers found it. It came from [an earlier fix](stuck-commit-blocks-rm.md).

**Cause.** The commit kept the choice that retention had made before the `rm`.

**Fix.** `rules.beside_commit` applies retention again, which can only spare checkpoints. Their fragments are still there, since nothing that a commit retires is deleted before it settles.

**Test.** `test_the_commit_spares_a_step_for_which_rm_has_made_room_within_keep_last` in `tests/simulation/cases/test_rm_beside_a_stuck_commit.py`.

**Cost.** None.

**A check that was changed.** The simulator's auditor took any checkpoint that appears in a record's `body` for a new commit. It no longer does so for one that the unsettled record just before still had without its commit.
