# Ten thousand run names choked the leader of 512 nodes

**How it showed.** The review of 9c4015d used 10,000 names in a store of 512 nodes. With no job running, live nodes were marked down and restores timed out. With 5,000 they were only slow.

**Cause.** A run's record stays for good. Each poll brought the versions of all records, and the leader went over them several times for each node.

**Fix.** A node remembers what it last reported, under a mark. If a poll brings that mark back, the report lists only what has changed or gone, and the store's record. After a lost report, a restart or a poll by another leader it lists everything, as before. The leader adds the reports up, and compares with its own records only the keys that have changed on either side. A copy that a node has acknowledged is checked against its next report too, since the disk may have lost it in between.

**Test.** `test_the_polls_of_an_idle_store_do_not_grow_with_the_names_of_old_runs` in `tests/simulation/cases/test_leader_load.py`. `tests/unit/test_record_versions.py` checks under random faults that the leader's sum is what the disk has.

**Cost.** `PollNode` has one new field and `NodeReport` two. Names are still never forgotten, since a record tells a node that was away to delete the run. So a new leader still gets one full list from each node, and keeps it in memory.

**A check that was changed.** The simulator's judge of a lost catalog adds up each node's reports itself, and then judges as before.
