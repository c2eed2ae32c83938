# A slow `recover` said that it had recovered nothing

A tester of the operator's tools found this.

**How it showed.** With about 1,000 run names, the command rebuilt the catalog and printed only "Serving.", as on a healthy store. It named neither the runs nor the nodes that it had ignored.

**Cause.** The command hung up after a quarter of its timeout and asked again. The last try found a store that served.

**Fix.** The leader sends keepalives while it recovers, as a node does during a long request.

**Test.** `test_a_recovery_that_takes_long_still_says_what_it_has_recovered` in `tests/simulation/cases/test_slow_recovery.py`.

**Cost.** `recover` can outlast its `--timeout` while the leader is at work on it. If the answer itself is lost, or a standby relays the request, the next try still says only that the store serves.

**Open: it never times out while a SQLite catalog's disk hangs.** A tester of this fix found that. The keepalives could stop while a write is stuck, which was not tried. `test_a_recovery_that_is_stuck_times_out` is the expected failure.
