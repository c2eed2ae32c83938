# `recover` deleted a backup's steps without asking

Suspected by a tester of the operator's tools, from reading, and shown in the simulator.

**How it showed.** Four or five of six disks were put back to a backup that had been taken under the same leader, and the catalog was lost or put back too. `recover` followed the current nodes' records and listed no deletion.
Those records retire the backup's steps, and list only steps of which too few fragments are left.

**Cause.** Recovery trusted every retirement within one term.

**Fix.** If the newest record retires steps that most nodes still list, the leader reads the latest checkpoint's manifest, and counts its fragments on the nodes that are up. Unless they suffice, those steps are listed as deletions, and need consent.
A first fix went by the records alone, and a tester showed that it missed a backup taken during the last save (`recover_retires_a_backup_taken_during_a_save`). docs/operations.md says how to keep them, and the test follows that.

**Test.** `test_recover_asks_before_it_retires_the_steps_of_a_backup_that_most_disks_come_from` in `tests/simulation/cases/test_operating_in_trouble.py`.

**Cost.** `recover` reads one manifest for each such run. It also asks if most nodes merely lag, and the latest checkpoint is out of reach just then.

**Not covered.** With a current catalog nobody runs `recover`, and the nodes delete what that catalog has retired, as any old disk does.
