# `close` raised for a restored snapshot that the run had passed

**Who found it.** An independent tester, on real processes.

**How it showed.** An evaluator without `read_only` read the held step 20. The job committed 30, and was killed with its agents. The evaluator's `close` waited a minute and raised `NotSavedError`, though nothing was lost.

**Cause.** [The wait in `close`](close-leaves-a-restored-snapshot.md) asked only whether that very step was committed.

**Fix.** The request now names the snapshot. The leader answers at once if its launch has committed it or something later, or a later launch has. Comparing steps would not do, since a run that has gone back still lists higher ones.

**Test.** `test_close_does_not_wait_for_a_restored_snapshot_that_a_commit_has_passed` in `tests/simulation/cases/test_snapshots_left_behind.py`.

**Cost.** One field in each of two messages.
