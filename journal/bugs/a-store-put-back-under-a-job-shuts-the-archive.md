# A folder that was put back under a job shut its archive

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**How it showed.** An independent tester found it on real processes. A folder went back from step 40 to 10 under a live job. The archive, at 40, refused the job's 50. `close` raised, and so did the restart's constructor.

**Cause.** The place in a line was counted in the store, so places were given out twice.

**Fix.** The place rises by the number of saves and snapshots that the job has counted since the store's last commit. [A backup from before the line's first commit](../descent.md#what-it-does-not-see) is still refused.

**Test.** `test_a_job_whose_store_is_put_back_under_it_goes_on_archiving` in `tests/integration/hosted/test_archive.py`.

**Cost.** None.
