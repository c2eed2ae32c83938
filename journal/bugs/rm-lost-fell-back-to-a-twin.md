# `rm --lost` could fall back to a kept step's twin

**Who found it.** A second reader.

**How it showed.** On a FUSE mount that had hidden a `keep`, giving up the latest step made the old kept one the latest.

**Cause.** The highest serial counted as the newest step, and a twin has a new serial.

**Fix.** It falls back to the newest step in [the record's history](../a-run-records-its-history.md).

**Cost.** None beyond that of the history itself.

**Test.** `test_a_lost_latest_step_gives_way_to_its_parent_and_not_to_a_twin` in `tests/unit/test_history_of_a_run.py`.
