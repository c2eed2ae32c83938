# An outage that meets an upload

`test_the_training_goes_on_while_the_store_is_out` is a strict expected failure. It takes the store's folder away as the second step begins, which is usually before the first save is opened. In one run on a loaded machine that save was already uploading. It failed, since the folder did not exist, and `fit` raised `NotSavedError`. The test then failed in a way that was not expected.

That is the open bug by which a job's calls fail while its folder is absent. The test now counts that one error as an expected failure too. It passes for exactly the same runs as before.
