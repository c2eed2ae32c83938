# A second rewind destroyed a kept step

**Who found it.** Two independent testers, each alone.

**How it showed.** A second `restore(state, 1000, rewind=True)` is told to pass `overwrite=True`. With that, the job replaced the kept step 2000 in silence.

**Cause.** A job with `overwrite` skipped the rule by which a kept step makes way.

**Fix.** A kept step that a rewind has gone past makes way whatever `overwrite` says.

**Cost.** The step takes room until it is released.

**Test.** `tests/unit/test_history_of_a_run.py`, and `test_a_save_does_not_replace_a_step_that_an_operator_kept`, which had [pinned the loss](../replaced-tests/checks-of-a-recorded-history.md).
