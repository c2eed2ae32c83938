# A rollback of the catalog undid the fence of a rewind

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

A reader of [the fix for a rewind in an empty run](rewind-in-an-empty-run-spares-the-old-job.md) suspected it, and the simulator showed it, also for a rewind to the latest step.

**How it showed.** While no disk took writes, a new job called `restore(state, rewind=True)`, which returned. The catalog was then put back. Nobody noticed, the older job's snapshot was rescued, and the next start resumed from the step that the rewind had discarded.

**Cause.** Only a change of the latest checkpoint needed a commit's witnesses, and these rewinds leave it as it is.

**Fix.** A rewind also counts as a commit if it fences another launch (`rules.is_fenced_by_a_rewind`). That includes one that seems to have ended, since it may only be cut off.

**Test.** `tests/simulation/cases/test_rewind_fences.py`.

**Cost.** Such a rewind is refused while too few witnesses can store it, as any other is, and takes two more writes to the catalog. One that fences no launch works as before.
