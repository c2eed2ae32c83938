# A drain beside a read-only node

`test_a_drain_names_a_read_only_node_that_holds_it_up_and_ends_once_that_is_drained_too` demanded the wait that was [the bug](../bugs/drain-waits-for-ever-for-a-read-only-bystander.md). The expected failure beside it demanded the opposite of the same scene.

`test_a_drain_names_a_node_whose_deletion_hangs_and_ends_once_that_is_drained_too` takes its place. Its node hangs in the middle of a deletion, for which a drain must still wait. From the call of `Drain` on, its steps, times and assertions are unchanged.

Two tests in `test_upkeep.py` make a `DropDuplicates` themselves. They now give it the node's current ticket, so that they still reach the refusals that they assert.

## The verdict of a second reader

**Yes in one respect, and no now.** The wait that the old test demanded is no promise. But that test also drained the read-only node itself, and the new one drains a hung node. Those steps and their assertion now end `test_a_drain_ends_by_itself_beside_a_read_only_node_that_shares_its_fragments`, which passes.

The two tests in `test_upkeep.py` keep their times and assertions.
