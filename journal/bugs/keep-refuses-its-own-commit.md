# `keep` refused the rank's own commit

**Who found it.** An independent tester, on real processes.

**How it showed.** A restart restored step 20 with `"held"`, committed it, and got `RefusedError` from `keep(20)`. The old job had made more restores than the restart, or had raised `generation`.

**Cause.** [A commit's outcome leaves a later try in place.](keep-takes-another-try-of-its-launch.md) The rank took the other launch's snapshot for such a try, though counts of two launches cannot be compared.

**Fix.** Only a try of the rank's own launch stays in place.

**Test.** `test_a_restart_keeps_its_own_commit_of_the_step_that_it_has_restored_from_memory` in `tests/integration/hosted/test_kept_steps.py`.

**Cost.** None.
