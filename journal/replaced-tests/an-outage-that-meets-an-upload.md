# An outage that meets an upload

`test_the_training_goes_on_while_the_store_is_out` is a strict expected failure. It takes the store's folder away as the second step begins, which is usually before the first save is opened. In one run on a loaded machine that save was already uploading. It failed, since the folder did not exist, and `fit` raised `NotSavedError`. The test then failed in a way that was not expected.

That is the open bug by which a job's calls fail while its folder is absent. The test now counts that one error as an expected failure too. It passes for exactly the same runs as before.

## The verdict of a second reader

**Yes, so two tests were added.** An outage is promised to kill no job. A trainer that died of every absent folder, and not only in an upload, failed the old test and counted as expected in the new one.

`test_so_it_does_with_no_error_if_the_outage_meets_no_upload` lets the first save commit before the folder goes, and has the old assertions with no excuse. `test_an_upload_waits_for_a_folder_that_is_briefly_away` in `test_stand_ins.py` is a strict expected failure for the upload. Only the older test has the outage between a save's call and its upload, and there it cannot tell the two deaths apart.
