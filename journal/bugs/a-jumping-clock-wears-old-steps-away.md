# A clock that kept jumping wore the hourly and daily steps away

**How it showed.** The review of 9c4015d listed it as inherent. If the leader's calendar jumps before each commit, as when two time services fight over it, each commit begins a new hour and a new day. After a few commits, `keep_hourly` and `keep_daily` have given up every old step.

**Cause.** Retention went by the calendar alone.

**Fix.** The leader's monotonic clock shows a jump. A checkpoint notes the sum of the jumps in its run's life, and retention keeps what either count of the hours and days would keep. The count without jumps would not do alone, since the monotonic clock stands still while a machine sleeps.

At first the sum began anew in each term, so a jump at each change of leader still cost a step each time. If every process has restarted, a calendar that is a day ahead looks just like a day's outage. So a new leader goes on from the sum in the run's last checkpoint, and adds all of the time between that commit and its own start. It asks no node.

That shifts the second count at every change of leader, and two counts with different boundaries would keep twice as many steps for good. So the second one chooses only among the last checkpoints of the calendar's periods, takes the first of those in each of its own periods, and ends once the calendar's count spans no jump.

**Test.** `tests/simulation/cases/test_jumping_clock.py`, and `tests/unit/test_steady_periods.py` for weeks of commits.

**Cost.** A checkpoint's entry has an optional field, and leaves out its other fields that have their defaults. After a jump or an outage, a run keeps up to twice as many hourly and daily steps, until as many hours or days have passed. A store that is started anew for each commit stays at that bound. A quick change of leader keeps at most one more of each.
