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

The steps would be these, of which none has been built or measured.
1. The agent hashes each block where it makes its CRC, and reports each segment's root with its upload. Mirrors and sealed files carry the digests, since a partner may upload the part.
2. Format 4 stores the digests with the segment, and the roots in the manifest. The record has the manifest's own digest, or the manifest could have two contents.
3. Every reader, and repair, takes a block with a wrong digest for damage. A block that was decoded from parity does not show which fragment was false, so the reader must try other sets of fragments.
4. Checkpoints of formats 1 to 3 have no roots, and are read by their CRCs as now.

The first test below demands that the node refuse the fragment, which this design does not do. It would have to demand one content of every restore instead.

**How far it reaches.** Only the step's own writer can do it, and that writer chooses every byte of the step anyway.

**Tests.** Two expected failures in `tests/simulation/cases/test_forgery.py`: `test_a_writer_that_has_kept_its_key_cannot_give_its_own_step_a_second_content` and `test_a_writer_cannot_give_its_step_two_contents_before_the_commit`.
