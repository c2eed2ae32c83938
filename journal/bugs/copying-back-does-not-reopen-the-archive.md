# Copying the archive's latest step back did not let the job in

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**How it showed.** An independent tester had step 30 in the first store, and a job's step 20 in the archive. After copying 20 back, the job was still told to copy it back.

**Cause.** The target took the source's id only if the copy became its latest.

**Fix.** The refusal also asks for a rewind to the copy, [which lets the job in](../descent.md). The first fix let it in on the copy alone, and [lost data](a-copy-back-costs-the-archives-work.md).

**Test.** `test_work_in_the_archive_after_a_plain_copy_bars_the_store_until_it_turns_to_that_work` in `tests/unit/test_ancestry.py`.

**Cost.** The operator runs one more command.
