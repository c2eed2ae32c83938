# A job exited with 0 though its last step was not saved

The review of 9c4015d found both of these.

**`close_is_silent_about_a_skipped_snapshot`.** A loop took 300 snapshots, most of which were skipped, and closed. The run had only step 3, and `close` only logged a warning, since it looked at the last snapshot that was not skipped.
It now commits that one as before, and then raises for a last snapshot that was skipped, unless the program has read its `status`. The test is in `tests/unit/test_closing.py`.
A loop that does not end with `commit` can therefore end with an error where it did not before.

The simulator now demands that error. The history checker accepts it, if it names the rank's last snapshot and that was skipped.
`test_close_says_which_step_is_saved_if_the_last_snapshot_was_skipped` reads the status, and so still gets only the warning.

**`atexit_close_exits_with_zero`.** Python prints an error under `atexit` and exits with 0, and the edit for Megatron-LM closes that way. Now, if `atexit` has itself called a `close` that raises, a last exit function ends the process with 1.
The test is `test_a_job_that_closes_under_atexit_exits_with_0_only_if_its_last_save_commits`.
In that case exit functions that were registered before Shardline was imported do not run, and a code that the program gave to `sys.exit` becomes 1.
