# A drain let nodes go under the commit of a parked snapshot

> **Replaced in part.** A stranded snapshot [is no longer parked](../no-parking.md), so the mechanism that this page mends is gone.

Found by a tester of [the fix that parks snapshots](stranded-snapshot-is-freed-unsaved.md), which caused it (`drain_lets_go_under_a_parked_commit`).

**How it showed.** Two drains ended while the commit of a parked snapshot was being recorded. The step became the run's latest, and could not be read.

**Cause.** A parked snapshot counted as stalled to the very end, and drains do not wait for a stalled save. Between the commit's check of the redundancy and its record, a drain saw neither an open save nor a checkpoint.

**Fix.** No save counts as stalled once its commit has begun. The mark goes before the commit asks the nodes what they hold. So a node either has left before that check, and does not count, or waits for the checkpoint.

**Test.** `test_a_drain_waits_for_it_once_its_commit_has_begun` in `tests/simulation/cases/test_parking.py`.

**Cost.** A drain waits for that commit, as for any other.
