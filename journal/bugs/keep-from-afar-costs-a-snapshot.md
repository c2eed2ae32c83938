# `keep` from a machine that cannot reach the job costs a held snapshot

`keep` from a machine that cannot reach the job did not see that the job had gone back without a rewind, so the job's held snapshot of that step could not commit, and a restart got the step's older save.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** The job held a new step 3, and its restart got the old step 3.

**Cause.** The command sees only the run's record, which does not show the snapshot, and a kept step may not be replaced.

**Fix.** A writer's restore of an older step is noted in the record, in the write that pins it. Until that launch's next commit, `keep` from afar refuses the later steps, as it does after a rewind.

**Test.** `test_keep_from_a_machine_that_cannot_reach_the_job_costs_no_held_snapshot` in `tests/simulation/cases/test_verbs_that_cost_a_snapshot.py`.

**Other rollbacks.** A job that goes back from its own memory, or through another Checkpointer, pins nothing. Its leader now writes the same note when it has a whole snapshot of a step that the run has passed. `test_such_a_keep_costs_no_snapshot_of_a_job_that_has_gone_back_from_its_own_memory` shows it.

**Cost.** One optional field in the record, and one write for each such rollback and each commit until the job has caught up.

**What is left.** The snapshot does not wait for that write, since snapshots are held in an outage too. So a `keep` of the very first step that is made again can still come between the two.
