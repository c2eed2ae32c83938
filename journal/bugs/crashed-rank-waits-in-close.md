# A rank that handled its crash with `close` and `sys.exit(1)` stayed for `save_deadline`

A tester of the clients found this, as `crashed_rank_waits_in_close`. Commit 9c4015d did not have it.

**How it showed.** The last snapshot lacked a straggler, and the crashed rank waited for it in `close`, which kept the scheduler from restarting the job.

**Cause.** [`close` takes an `except` block with no `raise` ahead for no crash.](close-in-except-is-silent.md)

**Fix.** It is a crash too if every way through the block calls `exit` with the constant 1. [Other codes do not count.](close-before-a-requeue-drops-the-snapshot.md) Such a job cannot exit with 0, so nothing is hidden.
If the code is computed, or the exit is in another function, `close` cannot know it and still waits, up to `save_deadline`. To wait is the safe mistake.

**Test.** `tests/unit/test_exits.py::test_an_exception_that_is_sure_to_end_in_an_exit_code_is_a_crash`.

**Cost.** As after any crash, the agent must outlive the program to commit its last snapshot.
