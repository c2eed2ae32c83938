# The advised copy back cost the archive's work

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**How it showed.** An independent tester found it on real processes. A store went away at step 300. A job in the archive rewound to 100 and committed up to 130. The operator copied 130 back, as the refusal said. The job resumed from 300, and three commits later no store had 110 to 130.

**Cause.** A copy that was added below the latest counted as a step that the run had gone on from. An earlier fix had brought that in.

**Fix.** [It counts only once a user rewinds to it](../descent.md). The refusal names that rewind, and a new store as the way to lose nothing. A copy that becomes the latest no longer vouches for the fork that it overtakes.

**Test.** `test_work_in_the_archive_after_a_plain_copy_bars_the_store_until_it_turns_to_that_work` in `tests/unit/test_ancestry.py`.

**Cost.** The operator runs one more command.
