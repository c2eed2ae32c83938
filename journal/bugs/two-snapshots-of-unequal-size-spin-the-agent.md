# Two snapshots of unequal size spun the agent

The simulator met it once, with seed 817079338. An independent tester traced it, and showed it on real processes.

**How it showed.** On a host with fewer than three arenas, two snapshots waited to be packed, and the second was a little smaller. The agent took most of a core, and every snapshot was skipped until `save_deadline`.

**Cause.** While the agent made room for the first, the second replaced the size that it noted. So it settled for the smaller one, found that the first had grown, and began again.

**Fix.** While room is made, a rank's size only rises (`agent/save/allowances.py`). So the agent settles for at least the snapshot that has asked, and that one is packed next.

**Cost.** None.

**Test.** `test_snapshots_of_unequal_size_that_wait_together_all_get_their_room` in `tests/unit/test_spare_memory.py`.
