# A drain waited in silence for another node whose disk took no writes

**How it showed.** A tester of the operator's tools drained a node while another, which had duplicates of its fragments, was read-only. `drain` never returned and said nothing, and `status` did not connect the two. On 9c4015d that drain ended.

**Cause.** Since [an earlier fix](drain-ends-with-a-fragment-missing.md), a drain waits until each such node has stored its record. Nothing reported that wait.

**The first fix** only reported the wait, as `drain_waits` in `status` and `drain`. A node that merely heard of the drain in memory would forget it at a restart, and could then delete its copy on a deposed leader's word.
Not counting the read-only node's copies would only help where the domain has a third node.

**Fix.** The node need not remember the drain, if it honours no deletion that was planned without knowledge of it.

- A node has a ticket in memory, which is new at each start, and reports it in each poll. `DropDuplicates` must show it.
- A leader takes the tickets as it plans, and then confirms its term. It gives the plan up if the nodes have changed meanwhile.
- A drain sends `CancelDrops` to each awaited node that cannot store records. That changes the ticket, and is refused while a deletion is at the disk. The drain counts the node's copies only by a later listing.

So a request with an earlier ticket has either shown in that listing, or is refused. Whoever has a later ticket got it after the drain was recorded, and so either knows of the drain or fails to confirm its term.
Nodes that can store records are handled as before. The ticket could replace `relies_on` for them too, but that would change every drain for the sake of a rare one.

**Tests.** In `tests/simulation/cases/test_drain.py`, `test_a_drain_ends_by_itself_beside_a_read_only_node_that_shares_its_fragments` was the expected failure. The two after it check the ticket and the confirmation.
`test_a_drain_ends_beside_a_read_only_node_that_has_duplicates_of_its_fragments` in `tests/integration/nodes/test_sick_disks.py` uses real processes. One test was [replaced](../replaced-tests/a-drain-beside-a-read-only-node.md).

**Cost.** There is one new message, and two have a new field. Each batch of a checkpoint's duplicates takes one confirmation, so none is deleted while the catalog or most voters are out.
A drain may now leave a fragment's only copy on a read-only disk, once that has been read in full. It still waits for a node whose disk hangs in the middle of a deletion, and names it.
