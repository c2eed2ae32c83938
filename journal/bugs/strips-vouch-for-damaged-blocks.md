# An owner gave damaged strips a fresh checksum

An independent tester saw this in the code, and the simulator confirmed it.

**How it showed.** Bits were flipped in an owner's cached partition after it had been loaded. Other hosts restored those bytes with no error.

**Cause.** A reader cannot check strips against the writer's checksums, so the owner makes a new one. It checked the blocks when it loaded them, which can be half a minute before it cuts them.

**Fix.** The owner checks the blocks after it has cut them, and before it answers. If they are damaged it fails the request, and loads them anew for the next. A check for each request would hash a partition once for each of hundreds of hosts. So all requests that wait share one check, which must have begun after their cuts.

**Test.** `test_an_owner_vouches_for_no_strips_of_blocks_that_have_changed_in_its_memory` in `tests/simulation/cases/test_restore_partitions.py`. It was not shown on real processes.

**Cost.** A request for strips waits for up to two more passes of the hash over its extents. Restores of whole blocks are unchanged.
