# A drill took a damaged mirror for a copy

Found by the simulator's seed 41003614 on 9c4015d. The fault was in the check, and not in the store.

**How it showed.** A host lost power, and the mirror of its part rotted. The other host still kept that snapshot 45 s later, and the drill's check "memory given back" failed.

**Cause.** The check allows a snapshot to stay while some part is missing, since the host of that part may return. It counted the damaged mirror as that part.
The store is right to keep the snapshot: a silent host may only be cut off, and if it returns, the held snapshot commits.

**Fix.** The check leaves out a copy that has failed its checksums. Its limit of ten minutes is unchanged.

**Test.** `test_a_snapshot_with_a_damaged_mirror_is_kept_while_the_host_of_that_part_may_return` in `tests/simulation/cases/test_after_trouble.py`.
It shows that the snapshot commits if the host returns, and that the memory is freed in time if it does not.

**Cost.** None.
