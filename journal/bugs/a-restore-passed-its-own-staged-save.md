# A restore passed its own launch's staged save

**Who found it.** An independent tester's record of clients' requests.

**How it showed.** `save(2)` and then `restore` gave step 1. Step 2 then committed behind the job, and a restart would have resumed from it.

**Cause.** A restore waited only for the saves of other launches, though the limits promise that it waits for any that all ranks have staged.

**Fix.** It waits for its own launch's too, unless it rewinds, names another step, or a host of that save is silent.

**Cost.** Such a restore takes as long as the rest of the upload.

**Test.** `test_it_waits_for_its_own_save_that_all_ranks_have_staged` in `tests/simulation/cases/test_own_restore.py`.
