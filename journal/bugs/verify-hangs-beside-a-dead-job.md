# `verify` of an unreadable step never ended beside a job that had vanished

Found by a tester of the operator's tools on 12cfd57 (`verify_hangs_beside_a_dead_job`).

**How it showed.** A failure took a job's host and three of six nodes. `verify run --step 1 --timeout 5` printed nothing, and did not end.

**Cause.** `verify` got its pin as a restore does, after word from the dead job's hosts. That wait has no end while the step cannot be read, and `verify` had no deadline of its own.

**Fix.** `verify` does not wait for other launches' work, since no job resumes from its answer. Any other wait for its pin ends at `--timeout`.

**Tests.** `tests/simulation/cases/test_verifying_in_trouble.py`.

**Cost.** Without `--step` it checks the latest commit, and not one that a dead job is about to make. Protocol: `LaunchMember` gains `awaits_rescue`.
