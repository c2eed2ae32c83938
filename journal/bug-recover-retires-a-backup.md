# `recover` deleted a backup's steps without asking

Suspected by a tester of the operator's tools, from reading, and shown in the simulator.

**How it showed.** Four or five of six disks were put back to a backup that had been taken under the same leader, and the catalog was lost or put back too. `recover` followed the current nodes' records and listed no deletion.
Those records retire the backup's steps, and list only steps of which too few fragments are left.

**Cause.** Recovery trusted every retirement within one term.

**Fix.** If most nodes' copies of a run's record are from before its latest save even began, the steps that they would lose are listed as deletions, and need consent. docs/operations.md says how to keep them, and the test follows that.

**Test.** `test_recover_asks_before_it_retires_the_steps_of_a_backup_that_most_disks_come_from` in `tests/simulation/cases/test_operating_in_trouble.py`.

**Cost.** `recover` also asks if most nodes were down for a whole save, and the catalog was lost before they caught up.

**Not covered.** With a current catalog nobody runs `recover`, and the nodes delete what that catalog has retired, as any old disk does.
