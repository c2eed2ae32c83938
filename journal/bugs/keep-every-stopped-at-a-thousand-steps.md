# `keep_every` stopped at 1,000 steps

**Who found it.** An independent tester.

**How it showed.** Each later multiple was committed with a warning and then retired, and `shardline keep` was refused too.

**Cause.** It shared the operator's cap, which dates from before records were stored in pieces.

**Fix.** The cap counts only what an operator keeps. `keep_every` goes on until the record has 2 MiB, an eighth of what it may have, so no commit fails for it.

**Cost.** Each change of such a run writes a record of up to that size.

**Test.** `test_a_run_that_keeps_too_many_steps_is_warned_and_still_commits` in `tests/integration/admin/test_verbs.py`.
