# A new leader took a quick rank's rollback for unequal restores

**How it showed.** In `make faults`, three ranks of a sound job in a folder got `InvalidInputError`: "saved after different numbers of restores". Nothing that was held was lost.

**Cause.** The old leader had ended a snapshot, and only one rank had heard so. That rank went on to the job's rollback. The new leader saw the snapshot without that rank, which had made one more restore. It already blamed no program for a save that hosts may have forgotten, but it left this verdict in.

**Fix.** It now leaves that out too, if the hosts' first reports had no save from after a later restore. Such a save is the mark of a job that really is unequal, which must still be told at once.

**What was left.** A sound job could still get the error if its quick rank had also saved after the rollback by then. [One rule](../hosts-tell-their-past.md) has since replaced this fix.

**Test.** `test_a_rank_that_has_heard_of_a_failure_and_rolled_back_gets_the_others_no_error` in `tests/simulation/cases/test_half_told.py`.
