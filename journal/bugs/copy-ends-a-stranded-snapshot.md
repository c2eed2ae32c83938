# A `copy` ends a dead job's later snapshot

This is open. A `copy` that becomes the latest step ends a dead job's later snapshot if the leader has not heard that job's hosts, or if only some of them answer.

**Who found it.** The developer of the refusal, by reading.

**How it showed.** Step 5 was held, step 2 was copied in, and the restart got step 2 although all hosts had returned.

**Cause.** `copy` is refused only for a snapshot that the run's record names, and in these cases it names none.

**Test.** `test_a_copy_of_an_earlier_step_does_not_end_a_dead_job_s_snapshot` in `tests/simulation/cases/test_verbs_that_cost_a_snapshot.py`, as a strict expected failure.
