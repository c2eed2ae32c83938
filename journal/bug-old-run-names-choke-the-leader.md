# Ten thousand run names choke the leader of 512 nodes

**This bug is open.**

**How it showed.** The review of 9c4015d used 10,000 names in a store of 512 nodes. With no job running, live nodes were marked down and restores timed out. With 5,000 they were only slow.

**Cause.** A run's record stays for good. Each poll brings the versions of all records, and the leader goes over them several times for each node.

**Why it is not fixed.** A digest would help only an idle store, since any write changes it. Polls must bring only the changes, and the leader's checks for a lost catalog and for witnesses must work from those. A mistake there could lose commits, and there was no time to test such a change.

**Test.** `test_the_polls_of_an_idle_store_do_not_grow_with_the_names_of_old_runs` in `tests/simulation/cases/test_leader_load.py` is expected to fail.
