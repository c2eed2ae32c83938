# The steps for an upgrade lost a job's last step

Found by the review of 9c4015d, with `flush_ignores_a_save_in_flight` and `upgrade_runbook_loses_held_snapshot`.

**How it showed.** An operator stopped the jobs and restarted the servers with a new token, as docs/operations.md said. The job then resumed from an older step.

**Cause.** Stopping a job only begins the commit of its last step, and the page did not say to wait for that. `flush` could not have done it either: it looked only at snapshots, and exited with 0 while a `save` was uploading.

**Fix.** `flush` waits for the newest snapshot or save that all ranks have staged, and fails if that fails. The page has `flush` as a step, and stops the agents before the servers.

**Test.** `test_a_flush_waits_for_the_save_that_a_stopped_job_has_in_flight` in `tests/simulation/cases/test_outages.py`.

**Cost.** A `flush` beside a live job may wait for that job's save. A `flush` that makes no progress now raises `UnavailableError` at its timeout, and not `NotSavedError` after three failed commits.
