# The minute for silent holders took 63 s

The scripted case `test_every_rank_is_warned_of_a_snapshot_that_is_lost` in `tests/simulation/cases/test_outages.py` found it, after [the silence came to be recorded](a-minute-that-never-ends-in-a-storm.md).

**Cause.** A leader drops a launch after a minute without a call, which is just when a restore's minute for its hosts ends. The restore then takes the launch up again, and the hosts are asked anew, which takes 3 s. The restore used to win that race, and the new writes turned it.

**Fix.** A launch whose hosts are all unheard is not dropped while somebody waits for them. Its end is recorded as before.
