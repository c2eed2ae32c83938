# A drain waited in silence for another node whose disk took no writes

**How it showed.** A tester of the operator's tools drained a node while another, which had duplicates of its fragments, was read-only. `drain` never returned and said nothing, and `status` did not connect the two. On 9c4015d that drain ended.

**Cause.** Since [an earlier fix](drain-ends-with-a-fragment-missing.md), a drain waits until each such node has stored its record. Nothing reported that wait.

**Fix.** `status` warns with `drain_waits` and names the node, and `drain` exits with 6 and says the same. The drain ends by itself once that disk is mended or its node is drained too.

The wait itself stays. A node that only heard of the drain in memory would forget it at a restart, and could then delete its copy on a deposed leader's word, in favour of a node that has left.

**Test.** `test_a_drain_names_a_read_only_node_that_holds_it_up_and_ends_once_that_is_drained_too` in `tests/simulation/cases/test_drain.py`.

**Cost.** Such a drain needs the operator, where on 9c4015d it ended by itself.
That is still open, and its expected failure is `test_a_drain_ends_by_itself_beside_a_read_only_node_that_shares_its_fragments` in the same file.
Not counting the read-only node's copies would only help where the domain has a third node. Any other fix must keep the leaving node from vouching for a duplicate, also after a restart, and was not tried. One way is to let the node hear of the drain in memory, bind each `DropDuplicates` to the node's life, and have a leader confirm its term after it has learnt that life. That changes a path which deletes fragments, for a wait that loses nothing and names its remedy.
