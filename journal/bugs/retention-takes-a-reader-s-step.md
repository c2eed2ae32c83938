# Retention took the step under a reader that cannot write

**How it showed.** An independent tester had a reader with a read-only mount restore the latest step, and started a job with `keep_last=1` that committed at once. The step went in 15 of 16 tries, with no fault. It also went if the only leader that knew of the lease died on full storage, and `rm` could take it while the leader's storage was stuck.

**Cause.** Such a reader exists only through [its lease](../leases.md). It learns of a new leader or job at its next look at the record, up to 2 s later. And a lease that could not be recorded was only in the leader's memory, where no other coordinator looked.

**Fix.** Nobody deletes bytes before every running reader has been heard.

- A new leader, or one whose job has just begun, spares the bytes of the listed steps for three looks. A reader that finds its step retired in that time still gets the lease.
- Any other coordinator asks the leader what it keeps before it deletes, once for each record. `rm` refuses a step that is leased there.

**What was not chosen.** Pinning the listed steps in the record would need no questions, but `rm` would refuse every step for 6 s, and each start would cost two more records.

**Cost.** After a start, room comes back up to 6 s later, and `close` does not wait for that. If the agent is killed in that time, the run's next writer deletes the files. No commit waits. A verb that changes a run whose last leader's host is silent takes up to 3 s longer.

**What stays.** A reader that is paused for those 6 s looks just like no reader. Sparing it would take ten minutes of trash after every job.

**Tests.** In `tests/simulation/cases/test_leases.py`: `test_it_is_spared_though_that_job_commits_at_once` and the three after it.
