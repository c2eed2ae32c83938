# A long plain value held a save far beyond its `stall_limit`

**How it showed.** In the review of 9c4015d (`plain_values_overrun_the_stall_limit`), a list of a million pairs blocked `save` for 6 s with a limit of 0.2 s, and the save then failed.

**Cause.** Nothing read the clock while plain values were searched for arrays and encoded.

**Fix.** Both now read it at each item, and the save fails as it does when its copy overruns. The limit runs from the call, so what an adapter does in `adapt` counts too. An adapter is not interrupted, since other ranks may wait in its collectives, so that save fails only when `adapt` has returned.

**Test.** `tests/integration/save/test_long_values.py`. The adapter's case now reads the status before it closes, since `close` rightly raises for a failure that nobody has looked at.

**Cost.** One reading of the clock for each item of a plain value. A job whose `state_dict` hooks take longer than `stall_limit`, or wait that long for another rank, used to commit and must now raise the limit.
