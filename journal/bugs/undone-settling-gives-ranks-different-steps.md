# A rollback that left a settled commit stuck gave two ranks different steps

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

Suspected by a reader of the fixes to pins, and shown in the simulator.

**How it showed.** Two of three nodes witnessed the commit of step 2, and then no disk took writes. The leader settled it, and rank 0 of a reader restored it. The catalog was put back to just before the settling, and one of the two witnesses went down.
The new leader found the commit stuck, and gave rank 1 step 1 for the same restore.

**Cause.** A restore waits for the launch's other ranks only if a later term has changed the run's latest checkpoint. A term that finds a commit stuck may have done so too, backwards.

**Fix.** While an inherited commit is stuck, `Records.commit_term` is the present term.

**Test.** `test_a_late_rank_gets_no_other_step` in `tests/simulation/cases/test_undone_settling.py`.

**Cost.** Beside such a commit, a restore whose launch has a silent rank waits for a minute and raises `PinExpiredError`, as it already did once that commit was settled.

## What is left

In that state a new launch gets step 1, though step 2 was confirmed. Step 2 is not lost, and is back as soon as the commit has its witnesses again.

The new leader sees an unsettled commit in the catalog, one node that has it, one that lacks it, and one that is down. It sees just that if the third node never took the commit and nothing was rolled back, and then step 2 must not be shown.
So it could only refuse all restores of the run, and restores must work beside a stuck commit. Having the settling witnessed too would make that write the one in doubt.
The expected failure is `test_nor_does_a_new_launch`.
