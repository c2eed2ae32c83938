# A short outage of the archive failed `close`

**How it showed.** An independent tester found it on real processes. The archive's folder was away for 3 s at the last commit. `close` raised after 0.5 s of its 600.

**Cause.** One failed try ended the wait, and an earlier fix had made that an error.

**Fix.** `close` waits until its deadline, unless the archive's rules refuse the step. While a job is ending, the archivist tries every 3 s.

**Test.** `test_close_outlasts_a_short_outage_of_the_archive` and `test_close_does_not_wait_for_an_archive_that_refuses_the_step` in `tests/integration/hosted/test_archive.py`.

**Cost.** An archive that stays away holds `close` for all of `save_deadline`.
