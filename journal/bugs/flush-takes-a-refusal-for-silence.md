# `flush` without write access blamed the job's hosts

An independent tester found it on real processes, 2 of 2 times.

**How it shows.** A live job holds a snapshot in a folder. A user who may only read the run's folder runs `flush`. It exits with 3, and says that none of the job's hosts answers. It should exit with 4, as `keep` does.

**Cause,** by reading. `reach_leader` in `hosting/visiting.py` swallows the `AuthenticationError` of its proof, so the verb goes on as if no leader answered. Verbs that only read need that.

**Fix.** `flush` raises that refusal if the leader has answered its hail. It costs nothing.

**Test.** `test_a_verb_that_may_not_write_beside_a_live_job_says_so` in `tests/simulation/cases/test_refused_writes.py`.
