# `close` forgot the snapshot that the job had resumed from

**Who found it.** An independent tester.

**How it showed.** A restart resumed with `"held"`, and its one save failed, which it handled. `close` then returned, though the resumed step was committed nowhere.

**Cause.** A rank forgot that snapshot as soon as a save began.

**Fix.** It forgets it once a later save has been committed.

**Cost.** None.

**Test.** `tests/integration/restore/test_closing_after_held.py`.
