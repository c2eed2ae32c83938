# `ls` said that a run was empty when the token did not open it

Found by an independent tester.

**How it showed.** `ls RUN` printed "No checkpoints." and exited with 0.

**Cause.** It asked for all runs, and the leader only filters that answer by the token.

**Fix.** It first asks about the run by name, and so exits with 4 as `show` does.

**Test.** `test_a_team_works_in_its_own_runs_and_in_no_others` in `tests/integration/security/test_run_tokens.py`.

**Cost.** One more request.
