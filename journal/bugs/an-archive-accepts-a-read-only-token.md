# An archive whose token may only read was accepted

Found by an independent tester.

**How it showed.** The archive was a store of servers, and its token was `--read-only`, or had the run only under `--also-read`. The constructor returned, and nothing was archived.

**Cause.** The check at the start only read the run's history. In a folder or a bucket it erred the other way, and probed at the store's top, which a job need not be able to write.

**Fix.** That request says that the job will write, and the token is checked for it. The probe is made within the run.

**Tests.** `test_an_archive_whose_token_may_only_read_the_run_is_refused` in `tests/integration/hosted/test_archive.py`, and `test_in_one_that_exists_a_job_writes_only_within_its_run` in `tests/simulation/cases/test_archives.py`.

**Cost.** None.
