# Space in a folder or a bucket is not given back

This is open. What a job uploads after `rm -rf` of its run stays, and so does a killed reader's step until a job has led the run for 11 minutes.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Two objects stayed after the run was deleted by hand. A killed reader's step outlasted three short jobs in an hour and a half.

**Cause.** No record names the late uploads, and a pin's time runs only while a job leads the run.

**Test.** `test_nothing_stays_of_a_run_that_is_deleted_by_hand_under_its_job` and `test_short_jobs_retire_a_step_whose_reader_was_killed_an_hour_ago` in `tests/simulation/cases/test_space_left_behind.py`, as strict expected failures.
