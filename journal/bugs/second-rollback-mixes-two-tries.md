# A save that had mixed two tries hid the next one that did

> **Replaced in part.** The leader no longer compares counts of other objects' restores, since [tries are ordered](../ordering-tries.md).

A tester of the fixes found this, as `second_rollback_mixes_two_tries` and `two_snapshots_left_out_mix_two_tries`.

**How it showed.** A job rolled back through a reader of one rank in each process, after one rank had left out its save. That save failed, as it should. But after a second such rollback, or if two snapshots had been left out, the next one committed with rows of two tries.

**Cause.** [The leader counts such restores](rollback-by-a-reader-mixes-two-tries.md) from the last save that all ranks made, and took the mixed one for that. Its counts differ by one rollback, which then cancelled the next difference.

**Fix.** `Tries` passes over a save that is mixed. Word of a restore can come after later snapshots are complete, so it judges the last four saves anew each time.
Another tester then showed that one evaluation from before the mixed save could cancel the next rollback, as `old_evaluation_hides_a_second_rollback`. So a save is now judged by the counts of the mixed one too, which `test_an_evaluation_from_before_a_mixed_save_does_not_hide_the_next_rollback` shows.

**Tests.** `test_a_second_rollback_in_a_row_through_readers_of_one_rank_mixes_no_tries` in `tests/integration/save/test_rollbacks.py`, and `tests/unit/test_tries.py` for snapshots and for word that comes late.

**Cost.** In a job that restores through other Checkpointers, each check goes over the ranks up to four times. A program in which one rank always evaluates after its save, and another always before, now loses every such save, since those are the calls of repeated rollbacks.
