# A slow reader of a held snapshot gets an older step

This is open. While a live job commits, a reader of `"held"` that is slower than its steps gets the last commit, or `None`.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Step 8 was held. The reader got step 1, or `None` in a run with no commit.

**Cause.** The job needs one arena for its commit, one for its held snapshot and one for the next, so `Lending.spare` takes the reader's back. With no commit under way, the same reader got its snapshot.

**Test.** `test_a_reader_that_is_slower_than_a_step_gets_a_step_as_new_as_the_held_one` in `tests/simulation/cases/test_unprotected_readers.py`, as a strict expected failure.
