# A long plain value held a save far beyond its `stall_limit`

**How it showed.** In the review of 9c4015d (`plain_values_overrun_the_stall_limit`), a list of a million pairs blocked `save` for 6 s with a limit of 0.2 s, and the save then failed.

**Cause.** Nothing read the clock while plain values were searched for arrays and encoded.

**Fix.** Both now read it at each item, and the save fails as it does when its copy overruns. What an adapter does in `adapt` still comes before the limit begins.
**That part is open.** `test_a_save_whose_adapter_overruns_the_stall_limit_fails` shows it, and is expected to fail. Counting that time would only fail the save afterwards, since the adapters do not read the clock.

**Test.** `tests/integration/save/test_long_values.py`.

**Cost.** One reading of the clock for each item of a plain value.
