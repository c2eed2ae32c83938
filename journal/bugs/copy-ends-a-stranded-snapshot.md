# A `copy` ends a dead job's later snapshot

A `copy` that becomes the latest step ended a dead job's later snapshot if the leader had not heard that job's hosts, or if only some of them answered.

**Who found it.** The developer of the refusal, by reading.

**How it showed.** Step 5 was held, step 2 was copied in, and the restart got step 2 although all hosts had returned.

**Cause.** `copy` is refused only for a snapshot that the run's record names, and in these cases it names none.

**Fix.** The leader also goes by what it knows itself, and refuses too if it cannot know the snapshot's step.

**Test.** `test_a_copy_of_an_earlier_step_does_not_end_a_dead_job_s_snapshot` in `tests/simulation/cases/test_verbs_that_cost_a_snapshot.py`.

**Cost.** Beside a job that took snapshots and whose hosts no leader has heard, such a copy needs a restart of the job or a `rewind` first. In a folder or a bucket with no leader, a copy still goes ahead once the job has given no sign of life for the minute that the copy waits.
