# `flush` called an import committed that was still uploading

Found by a tester of the operator's tools on 12cfd57 (`flush_calls_an_import_committed`).

**How it showed.** Beside an import that took over 10 s, `flush` exited with 0, and the run had no checkpoint.

**Cause.** An import's save had the sequence 0, and `flush` is done once the launch's committed sequence has reached that of its target.

**Fix.** It has the sequence 1, like any first save. An import also reports how far its upload has come, or `flush` would give up on it for standing still.

**Test.** `test_a_flush_waits_for_an_import_that_is_still_uploading` in `tests/simulation/cases/test_imports.py`.

**Cost.** None.
