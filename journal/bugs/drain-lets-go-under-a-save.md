# A drain let a node go while a save was streaming to it

**How it showed.** A tester of the operator's tools drained a node that held little, during a slow save. The drain ended, and the save failed for "lost" nodes, in four tries of six. That breaks P83. Commit 9c4015d has it too.

**Cause.** The drain waited only for saves of which the node had listed a fragment, and a node lists none until it is finished.

**Fix.** While the node is up, the drain also waits for every save that was open when the leader first saw it draining. Later saves go around the node.

**Test.** `test_a_drain_waits_for_a_save_that_has_yet_to_finish_a_fragment_on_its_node` in `tests/simulation/cases/test_drain.py`.

**Cost.** A drain can take as long as one save, also one that does not use the node. If that save's hosts have died, the drain [waits for a minute](drain-waits-for-a-dead-job.md).
