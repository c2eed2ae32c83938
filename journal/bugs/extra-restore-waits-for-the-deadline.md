# A rank that has made one restore more waits for its deadline

This is open. If ranks have made different numbers of restores, one that waits for a step which the others never save gets its failure only at `save_deadline`, or when they exit.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Rank 0 had no outcome after five minutes.

**Cause.** The leader cannot tell the other rank from one that is slow to make its own restore.

**Test.** `test_a_rank_that_has_made_one_restore_more_soon_hears_that_its_save_has_failed` in `tests/simulation/cases/test_unshared_outcomes.py`, as a strict expected failure.

## Why no fix is possible

Take two jobs. In both, rank 0 restores and saves step 2, while rank 1 lives and makes no call. In the first, rank 1 never calls again. In the second it evaluates for 400 s, then restores and saves step 2.

For those 400 s the store gets the same messages from both. The second job is sound, and its save must commit, since all ranks made it within `save_deadline`. So any rule that fails the first job's save sooner fails the second's too. The same holds for any wait below the deadline.
`test_a_rank_that_is_slow_to_make_its_restore_still_joins_the_save` is the second job.

A save of another step by rank 1 proves no more, since it may still restore after that. But that save fails as soon as it is known to lack rank 0, and the next one raises, so a rank that trains on does not leave the other waiting unless it catches the error.

## The verdict of a second reader

The argument holds while the other rank makes no call, since the two jobs then look the same and the second must commit. It rests on matching restores by count without making them wait for each other. So it shows that no earlier failure is possible under this interface, and no more. The cost is time, with no loss or wrong answer.
