# A restart with nothing left to train left the archive behind

An independent tester found this.

**How it showed.** A job's hosts died between its last commit and that step's copy. The restart restored the step and closed with success, and the archive never got it.

**Cause.** Only a launch that had committed waited for the archive.

**Fix.** A launch that has resumed also owes the copy if its constructor found the archive behind. One copy is enough, so it does not chase a live job. Otherwise `close` asks again, since the archive may have been down. Another tester showed that a rescue may also commit after the constructor. A job with `overwrite=True` owes the copy too, if its run continues the archive's, but [overwrites nothing with it](an-idle-job-overwrites-a-kept-step.md).

**Cost.** An evaluator with `archive=` and without `read_only=True` may make a copy as it closes. That ends any copy of an earlier step by the live job, which warns and tries again. If the archive is down at the restart or in `close`, that only warns, and `close` takes up to 15 s more.

**Test.** `test_a_restart_with_nothing_left_to_train_brings_the_archive_up_to_date` and `test_such_a_restart_does_so_whatever_its_constructor_has_found` in `tests/integration/hosted/test_archive.py`.
