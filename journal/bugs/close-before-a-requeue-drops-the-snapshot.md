# `close` before an exit that asks for a requeue did not commit the last snapshot

A tester of the fixes found this, as `close_before_a_requeue_drops_the_snapshot`. Commit cc5024c did not have it.

**How it showed.** A preempted job caught its own exception, called `close` and then `sys.exit(75)`. `close` returned at once, the agent ended with the container, and the held snapshot was lost.

**Cause.** [Any constant exit code other than 0 counted as a crash.](crashed-rank-waits-in-close.md)

**Fix.** Only 1 does, which is the code of an uncaught exception.

**Test.** The case `asks_for_a_requeue` in `tests/unit/test_exits.py`.

**Cost.** A crashed rank that calls `close` and exits with another code waits for its save in flight, up to `save_deadline`.
