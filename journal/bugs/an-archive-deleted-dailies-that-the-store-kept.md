# An archive deleted daily checkpoints that the store kept

**Who found it.** An independent tester.

**How it showed.** One commit of a job that began again with `overwrite=True`, or rolled back, removed four of seven daily steps from the archive.

**Cause.** The archive took every step above a new one for abandoned, though only a rewind abandons a step in the store.

**Fix.** An archive abandons steps only once its source has turned, and then by [the record's history](../a-run-records-its-history.md).

**Cost.** It keeps those steps, as the store does.

**Test.** `test_no_step_goes_that_the_manual_keeps` in `tests/unit/test_history_of_a_run.py`.
