# A rank that has made one restore more waits for its deadline

This is open. If ranks have made different numbers of restores, one that waits for a step which the others never save gets its failure only at `save_deadline`, or when they exit.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Rank 0 had no outcome after five minutes.

**Cause.** The leader cannot tell the other rank from one that is slow to make its own restore.

**Test.** `test_a_rank_that_has_made_one_restore_more_soon_hears_that_its_save_has_failed` in `tests/simulation/cases/test_unshared_outcomes.py`, as a strict expected failure.
