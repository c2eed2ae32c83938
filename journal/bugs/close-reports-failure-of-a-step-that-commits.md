# `close` called a step failed, and it then committed

**How it showed.** The review of 9c4015d took five of six nodes away for 20 s while a job closed (`close_reports_failure_of_a_step_that_commits`, `close_says_failed_then_commits`). `close` raised "did not commit (failed)", and the leader's next try committed the step.

**Cause.** The worker took the first failed try for the outcome.

**Fix.** `close` waits through failed tries until `save_deadline`, and then says that the outcome is unknown, with the reason of the last try. It says "failed" only when the snapshot has been given up.
If the step would replace one that an operator has kept, it says at once that the outcome is unknown.

**Tests.** `tests/unit/test_closing.py`.

**Cost.** On a store that keeps failing, as with full disks, `close` takes `save_deadline` to raise. `CommitFailure` has a new field.
