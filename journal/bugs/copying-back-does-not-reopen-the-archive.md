# Copying the archive's latest step back did not let the job in

**How it showed.** An independent tester had step 30 in the first store, and a job's step 20 in the archive. After copying 20 back, the job was still told to copy it back.

**Cause.** The target took the source's id only if the copy became its latest.

**Fix.** [A run remembers which checkpoints it has had](../descent.md), and every copy adds to them.

**Test.** `test_work_in_the_archive_after_a_plain_copy_bars_the_store_until_it_is_copied_back` in `tests/unit/test_ancestry.py`.

**Cost.** The job goes on from its own store's latest, here 30, and retention then treats the archive's 20 as any older step.
