# Snapshots that one rank had left out got all later ones skipped

**Who found it.** The history checker saw a `wait` of over 80 s after a rank had left a snapshot out. That record is gone, so I found this cause by reading the code, and it gives the same signs.

**How it showed.** Rank 1 left two snapshots out, and its host was a little slower than that of rank 0. Those two got no outcome, and every later snapshot was skipped.

**Cause.** The leader fails a partial snapshot once the missing ranks have staged a later one, but it looked only at attempts that were still live. The two took the last arenas of rank 0, which so skipped each later step. That ended the attempt before the leader heard of it from rank 1.

**Fix.** A host's report of an attempt that has ended counts too, if it has a later step and is a later call (`SaveBarrier.note_other_call`). The same holds for saves.

**Test.** `test_snapshots_that_a_slower_rank_has_left_out_do_not_get_all_later_ones_skipped` in `tests/simulation/cases/test_unshared_outcomes.py`.

**Cost.** None.
