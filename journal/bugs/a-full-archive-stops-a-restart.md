# A full archive kept a job from restarting

**Who found it.** It was among the known issues.

**How it showed.** The archive's disk was full and the store was sound. Each restart's constructor raised `StorageError`, though a running job would only have warned.

**Cause.** The constructor writes a probe to the archive, and took every refusal for a mistake in the job's settings.

**Fix.** Full storage is an outage here too. The constructor still reads the archive, so it still refuses a store that lacks the archive's run. The job warns when a copy fails, and `close` raises if the last one is not made.

**Test.** `test_a_job_restarts_while_its_archive_is_full` and `test_a_full_archive_still_refuses_a_store_that_lacks_its_run` in `tests/integration/hosted/test_archive.py` fill a real disk.

**Cost.** Such a launch does not check again that the archive's server honours conditional writes. That was checked when the archive was made.
