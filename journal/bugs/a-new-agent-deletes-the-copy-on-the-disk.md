# A new agent deleted its predecessor's copy on the disk

Found by an independent tester.

**How it showed.** The agent of a running job died, and its workers started another. Ten seconds later the host lost power, and the restart got step 1 in place of the held step 9.

**Cause.** The new agent sealed the workers' arenas anew before its search found the copy on the disk. It knew a copy only by the seal's id, took this one for a duplicate, and deleted it. The leader had had it written once, and did not ask again.

**Fix.** A copy belongs to a part if the attempt, the ranks and the plan are the same, since the bytes are then the same. The agent keeps it, and replaces its description with one for the new seal.

**Cost.** None.

**Test.** `test_a_new_agent_that_has_sealed_a_snapshot_anew_keeps_the_copy_on_the_disk` in `tests/simulation/cases/test_what_the_disks_keep.py`.
