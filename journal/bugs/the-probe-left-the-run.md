# A user who could write only one run could start no job in it

Found by an independent tester.

**How it showed.** The job's constructor raised `AuthenticationError`.

**Cause.** Each new leader probed the storage's conditional writes at the top of the store.

**Fix.** It probes within its run.

**Test.** `test_a_job_in_an_existing_store_writes_only_within_its_run` in `tests/simulation/cases/test_numbered_records.py`.

**Cost.** None.
