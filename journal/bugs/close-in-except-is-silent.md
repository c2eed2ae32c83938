# `close` in an `except` block was silent about a failed last save

**How it showed.** A tester of the clients ended a loop with `except StopIteration: ckpt.close()` (`close_in_except_is_silent`). The last save had failed, `close` raised nothing, and the job exited with 0.

**Cause.** `close` took any exception that was being handled for a crash, in which it neither waits nor raises.

**Fix.** Python does not say whether a block will raise again, so `close` follows the instructions of the block that handles the exception (`worker/exits.py`). If no `raise` can be reached, the program is going on, and `close` waits and reports.
A `finally`, a `with`, and an `except` with any `raise` ahead still count as a crash.

**Test.** `tests/unit/test_exits.py`.

**Cost.** At first a program that caught a crash, called `close` and then `sys.exit(1)` waited for its save in flight. [That is mended](crashed-rank-waits-in-close.md).
