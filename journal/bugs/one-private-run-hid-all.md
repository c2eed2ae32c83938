# One private run stopped `ls` and `status` for the whole store

Found by an independent tester.

**How it showed.** Another user's run had mode 700, and both verbs showed no run at all.

**Cause.** They failed with the first run that failed.

**Fix.** They leave out a run that may not be read, and name it in a warning. If no run may be read, they fail as before.

**Test.** `test_a_run_that_may_not_be_read_hides_no_other` in `tests/simulation/cases/test_numbered_records.py`.

**Cost.** None.
