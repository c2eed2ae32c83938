# Tests that took an absent run for a removed one

A run with no records is now [an outage](../bugs/an-absent-folder-ends-the-job.md).

| Test | What became of it |
|---|---|
| `test_nothing_stays_of_a_run_that_is_deleted_by_hand_under_its_job` | Its expected failure demanded on the way that the job ends. A save that has been uploaded now stays in doubt while its run is absent, so that job must still be waiting, and must not hear `committed`. A test beside it demands that a job which closes instead ends with an error in the same time. What must be left is the same. |
| `test_an_upload_waits_for_a_folder_that_is_briefly_away` | Its stand-in raises the error that a real folder now raises. It was an expected failure, and passes. |
| Two tests of a missing folder in `test_storage_errors.py` | A save now waits five minutes for the folder. They shorten that wait, and assert the same. |
