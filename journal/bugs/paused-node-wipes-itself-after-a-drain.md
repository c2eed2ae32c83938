# A paused node wiped its files after its drain

**How it showed.** A node was paused, drained and resumed. It deleted its files, though commands.md says that a node that was down keeps them (`paused_node_wipes_itself_after_a_drain`). The review of 9c4015d found it.

**Cause.** The node asked only whether its process had ever served.

**Fix.** The store's record lists the nodes that were down when they left, and the leader tells them so.

**Test.** `test_a_node_that_was_paused_when_its_drain_ended_keeps_its_files` in `tests/simulation/cases/test_drain.py`.

**Cost.** The store's record and the reply to a node's heartbeat each have a new field with a default.
