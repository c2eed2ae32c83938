# A sharded Lightning job could not go on from a held snapshot

An independent tester found this by replacing a job that hung.

**How it showed.** With `ShardlineStrategy` and `resume_from_held`, the new job restored the held step, and its first snapshot was refused for not continuing the run.

**Cause.** This strategy loads after `setup`, which has taken the step numbers and the table of paths from the last commit. They were never taken again.

**Fix.** They are taken again from a restored step that is higher.

**Test.** `test_a_sharded_lightning_job_goes_on_from_a_held_snapshot_above_the_last_commit` in `tests/trainers/test_resumes_of_trainers.py`.

**Cost.** There is none.
