# A hostile writer can give its own step two contents

**This is open.** No fix is possible in the stored format that we have, and none was built with a new one.

**How it showed.** A writer that keeps its keys puts other bytes, under its segment's id, on a node that has missed the commit. A later restore returns either content, by the nodes that it asks. The author of [the keys](job-forges-a-committed-step.md) found it.

**Cause.** A manifest names a segment by an id that is drawn before its bytes exist, and a block's CRC lies beside the block. So nothing in a commit depends on the bytes in a way that their writer cannot forge.

**Why no rule at the nodes can fix it.**
1. A node that is cut off from the leader sees the same messages whether the save is still open or has committed. It could refuse both, by asking the leader before it keeps each fragment. That would stop all uploads during a change of leader.
2. Even that would leave the harm. While the save is open, the writer can send one node fragments of one content and the other nodes those of another. Each node sees a sound fragment of an open save from its rightful writer, and must take it. The second test below does so, with no fault in force.
3. Checking at the commit that all fragments agree would not do either. It would read every byte again, and the writer's other fragments may be on a node that is down just then.

**What a fix would take.** The reader must check each block against a cryptographic digest that the commit has fixed. A list in the manifest would have 2.4 GB for a checkpoint of 5 TB, so it would be a hash tree in each segment, with its root in the manifest.
That is a new format of segments and manifests, which repair, the warm cache and owners must all carry. Strips could not be checked against it, and every byte would be hashed in each save and restore.

**How far it reaches.** Only the step's own writer can do it, and that writer chooses every byte of the step anyway.

**Tests.** Two expected failures in `tests/simulation/cases/test_forgery.py`: `test_a_writer_that_has_kept_its_key_cannot_give_its_own_step_a_second_content` and `test_a_writer_cannot_give_its_step_two_contents_before_the_commit`.
