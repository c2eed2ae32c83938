# Another rank's key counted as unexpected if it had a dot

This covers `keyed_key_with_a_dot`, which the review of 9c4015d found.

**How it showed.** With file names as keys, `unexpected="raise"` refused the restore.

**Cause.** The name of a `Keyed` was found by cutting its entry's name at the last dot.

**Fix.** The flattened state remembers each such name.

**Tests.** `tests/integration/restore/test_nothing_in_silence.py`.

**Cost.** None.
