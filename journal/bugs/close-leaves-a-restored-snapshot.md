# `close` does not wait for a snapshot that the job has restored

**Who found it.** An independent tester.

**How it showed.** A restart restored step 25 with `"held"`, had nothing left to train, and closed cleanly while that step was being uploaded. Its hosts then went, and the run was at step 10.

**Cause.** `close` waits only for the launch's own saves and snapshots.

**Fix.** A launch that may save, and has made no save or snapshot since that restore, waits in `close` as a reader of that step would. So it waits for the commit of a failed job's snapshot, and leaves a running job alone, which a flush would not. It raises `NotSavedError` at `save_deadline`, or if the store says that the snapshot is lost.

**Tests.** `test_a_restart_that_has_closed_cleanly_has_its_step_committed` in `tests/simulation/cases/test_snapshots_left_behind.py`, and `tests/integration/restore/test_closing_after_held.py`.

**Cost.** Such a `close` needs the store. Beside a running job it took 0.13 s. A read-only launch waits for nothing.
