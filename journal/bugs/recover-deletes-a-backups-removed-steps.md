# `recover` deleted a backup's steps without asking

An independent tester found this.

**How it showed.** Two steps were removed by mistake, and a backup of the disks was put back under the current catalog. A plain `recover` deleted them again.

**Cause.** A readable latest step counted as proof that the nodes only lagged. But a backup that lists that step can read it too.

**Fix.** Only a commit that those nodes do not list is such proof. Otherwise `recover` names the steps and asks.

**Cost.** It also asks if an `rm` had reached too few of the nodes that answer.

**Test.** `test_a_latest_step_that_a_backup_has_too_excuses_no_deletion` in `tests/unit/test_recovery_plan.py`.
