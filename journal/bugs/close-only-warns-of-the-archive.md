# A job succeeded though its last commit had not reached the archive

**How it showed.** A reader of the manual listed it as a documented loss. On real processes, with the archive's folder gone, `close` logged a warning and returned. A scheduler that clears scratch space after a success then deletes the only copy.

**Cause.** The code took the first store for safe.

**Fix.** `close` raises `NotSavedError` on every rank, once it has released everything. The message has the command that finishes the copy.

**Test.** `test_an_archive_that_has_gone_is_said_and_holds_nothing_up` in `tests/integration/hosted/test_archive.py`.

**Cost.** A job fails at its end if its archive is down, or needs longer than `save_deadline`.
