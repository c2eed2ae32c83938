# `close` does not wait for a snapshot that the job has restored

This bug is open.

**Who found it.** An independent tester.

**How it showed.** A restart restored step 25 with `"held"`, had nothing left to train, and closed cleanly while that step was being uploaded. Its hosts then went, and the run was at step 10.

**Cause.** `close` waits only for the launch's own saves and snapshots.

**Why it is open.** `close` has no way to wait for another launch's commit. A flush would also force a commit on a live job whenever an evaluator without `read_only` closes. A cure to try is a new question to the leader, which waits for the restored snapshot only if that is being rescued.

**Test.** `test_a_restart_that_has_closed_cleanly_has_its_step_committed` in `tests/simulation/cases/test_snapshots_left_behind.py` is expected to fail.
