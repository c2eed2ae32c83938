# `keep_every=1` committed every snapshot and kept it for good

**Who found it.** An independent tester, before the change that caused it was released.

**How it showed.** A job with `keep_every=1`, `commit_every=600` and a snapshot at each step had 30 kept steps after five seconds.

**Cause.** [A snapshot of a multiple is committed at once](keep-every-kept-nothing-of-snapshots.md), and every step is a multiple of 1. But that value is the way to keep each commit.

**Fix.** With 1, the timer alone chooses the commits, as it did before.

**Cost.** None.

**Test.** `test_with_1_the_timer_alone_decides` in `tests/simulation/cases/test_multiples.py`.
