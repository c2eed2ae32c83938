# A voter that was losing its seat could not vouch for old disks

The simulator found it, in seed 100003404 of 68592f9c.

**How it showed.** One of three voters was read-only for a moment, so the leader began to move its seat. Before both others had stored the shorter list, each came back with an older disk. All nodes were then well, but commits and restores waited for good.

**Cause.** A disk that has gone back catches up only once a voter has shown a newer one. The leader looked for that voter in the catalog's newest list, which had only the two old disks. The third voter had every record and still had its vote, since the change was not durable.

**Fix.** A voter of the last durable list is a witness too, as it was before the move began. It makes no majority, so the old disks still give up no step for one that cannot be read.

**Test.** `test_a_voter_whose_seat_is_still_being_moved_vouches_for_two_old_disks` in `tests/simulation/cases/test_unsettled_stores.py`. On real processes, a store of six nodes still waited before the fix, and restores and commits with it.

**Limit.** Once the shorter list is durable, and until the seat is filled, two old disks are all the voters. The leader then takes them for a backup, as before.
