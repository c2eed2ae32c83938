# A dry run of `recover` said "Serving." of a store that did not

An independent tester of the operator's tools found it, in two runs of two.

**How it showed.** Commit a step on two nodes, kill one, and wait until `status` exits with 9. `recover --dry-run` then prints "Serving." and exits with 0, with or without `--force`. So the careful way to try `--force` shows nothing of what it would do. After a restart of the coordinator it tells the truth.

**Cause.** `_recover` in `coordinator/leader.py` answered with an empty plan that counts as done, if its term had once been confirmed. Only a real recovery went on to look at the voters.

**Fix.** After such a plan, the verb asks for the status. If the voters have no majority, it says so and exits with 3. The leader still makes no plan for `--force` then, so the error advises restarting it first. `Admin.recover` returns what it did before.

**Test.** `test_a_dry_run_does_not_say_that_a_store_without_a_majority_serves` in `tests/integration/leader/test_recover.py`.
