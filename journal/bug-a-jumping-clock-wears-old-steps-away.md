# A clock that kept jumping wore the hourly and daily steps away

**How it showed.** The review of 9c4015d listed it as inherent. If the leader's calendar jumps before each commit, as when two time services fight over it, each commit begins a new hour and a new day. After a few commits, `keep_hourly` and `keep_daily` have given up every old step.

**Cause.** Retention went by the calendar alone.

**Fix.** The leader's monotonic clock shows a jump. A checkpoint notes how far the calendar has jumped in its term, and retention keeps what either count of the hours and days would keep. The count without jumps would not do alone, since the monotonic clock stands still while a machine sleeps.

**Test.** `tests/simulation/cases/test_jumping_clock.py`.

**Cost.** A checkpoint's entry has an optional field, and leaves out its other fields that have their defaults. After a jump, a run keeps up to twice as many hourly and daily steps.

**What is open.** A jump between two terms still costs one hourly and one daily step. So wearing all of them away now takes a change of leader and a jump for each. If every process has restarted, a calendar that is a day ahead looks just like a day's outage, after which the oldest daily step must go. But a standby or a node that has kept running has a monotonic clock, which shows the jump. A fix is left to try: the nodes could report how long ago they took a run's last commit. The same file has the expected failure.
