# Two dates in turn wore the daily checkpoints away

**Who found it.** An independent tester.

**How it showed.** A run trained briefly each day, and then restarted eight times, in turn on a good host and on one whose date was a day behind. With `keep_daily=7` and only six dates, four daily steps were deleted.

**Cause.** Retention grouped adjacent commits, so each change between the two dates began a new day. The count by the time that leaders have seen pass does not help a run that is mostly stopped.

**Fix.** A date counts once, however often it comes back. Keeping the adjacent groups as well was tried, and let one commit retire two steps for one rule.

**Cost.** A commit with a wrong date takes the place of that date's daily step, and not of the oldest.

**Test.** `test_hosts_with_two_dates_that_take_turns_cost_no_earlier_day` in `tests/unit/test_steady_periods.py`.
