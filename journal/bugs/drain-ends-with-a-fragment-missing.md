# A drain ended with a fragment missing

**How it showed.** A node was deleting a duplicate and relied on the copy of a node that was then drained. Both copies went, and the step had no margin although nothing had failed (`drain_ends_with_a_fragment_missing`). The review of 9c4015d found it.

**Cause.** The drain counted the copy that was about to go, and nothing stopped a deletion that had been planned before the drain.

**Fix.** `DropDuplicates` names the segment's other holders. A node checks them against its store record as it deletes, under the lock with which it stores records, and refuses if one is leaving. A drain ends only once every node that shares a fragment with the draining one has stored the newest store record, and has listed its changes since. No clock is involved, and a deposed leader's request is refused too.

**Test.** `test_a_drain_and_the_deletion_of_a_duplicate_never_take_both_copies` in `tests/simulation/cases/test_drain.py`.

**Cost.** `DropDuplicates` has a new field. A drain can take one more poll. A node that cannot store a record [cancels its deletions instead](drain-waits-for-ever-for-a-read-only-bystander.md).
