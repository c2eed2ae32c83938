# `keep` from a machine that cannot reach the job costs a held snapshot

This is open. `keep` from a machine that cannot reach the job does not see that the job has gone back without a rewind, so the job's held snapshot of that step cannot commit, and a restart gets the step's older save.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** The job held a new step 3, and its restart got the old step 3.

**Cause.** The command sees only the run's record, which does not show the snapshot, and a kept step may not be replaced.

**Test.** `test_keep_from_a_machine_that_cannot_reach_the_job_costs_no_held_snapshot` in `tests/simulation/cases/test_verbs_that_cost_a_snapshot.py`, as a strict expected failure.
