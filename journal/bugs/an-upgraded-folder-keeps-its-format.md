# An upgraded folder's records kept their old format

An independent tester found this.

**How it showed.** 2221d449 began a run in a folder, and a newer job spared steps in it. The old release's `verify` did not refuse the record. It wrote it back without those steps, and the next commit deleted them.

**Cause.** Each record was made from the one before, format and all.

**Fix.** `RunLog.append` gives each record this release's format. The servers make theirs anew each time.

**Test.** `test_a_record_that_follows_one_of_an_older_format_has_this_release_s` in `tests/integration/hosted/test_run_log.py`.
