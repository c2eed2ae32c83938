# `keep` from a machine that cannot reach the job costs a held snapshot

`keep` from a machine that cannot reach the job did not see that the job had gone back without a rewind, so the job's held snapshot of that step could not commit, and a restart got the step's older save.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** The job held a new step 3, and its restart got the old step 3.

**Cause.** The command sees only the run's record, which does not show the snapshot, and a kept step may not be replaced.

**Fix.** A writer's restore of an older step is noted in the record, in the write that pins it. Until that launch's next commit, `keep` from afar refuses the later steps, as it does after a rewind.

**Test.** `test_keep_from_a_machine_that_cannot_reach_the_job_costs_no_held_snapshot` in `tests/simulation/cases/test_verbs_that_cost_a_snapshot.py`.

**Cost.** One optional field in the record. A job that goes back from its own memory, or through another Checkpointer, is still not seen from afar.
