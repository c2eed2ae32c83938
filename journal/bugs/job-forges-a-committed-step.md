# A job's token forged a committed step

**How it showed.** A node was down at a commit. As it came back, a holder of the job token put fragments of its own there, under the step's segment ids. The kept step then restored as the forger's values (`job_forges_a_committed_step`). The review of 9c4015d found it.

**Cause.** A node took a job's fragment for any save that its own record copy did not list as committed, and any job can learn the ids of a committed save.

**Fix.** A writer draws a random key for each segment, and the segment's id is a slow hash of that key and the save (`segment_id_for`). A node takes a job's fragment only with the key, which is stored nowhere. This does not depend on what the node knows, so it also holds for a node that is cut off from the leader, or has an old or empty disk. Waiting until a node has caught up would not do, since a node that is cut off takes itself for up to date. The ids of older checkpoints are random, so nobody has a key for them.

**Still open.** A step's own writer can [give it two contents](writer-gives-a-step-two-contents.md). Another job could also [overhear the key](job-poses-as-a-server.md), which is fixed.

**Test.** `tests/simulation/cases/test_forgery.py`. `test_a_job_can_neither_replace_nor_add_to_what_is_committed` now shows a valid key, so that it still reaches the two refusals that it asserts.

**Cost.** `PutFragment` has a new field, and the stored format is unchanged. The hash takes about 0.2 ms for each segment at the writer and for each fragment at a node. An id has 63 bits, so guessing a key for one of a save's 2,500 segments takes about 2^62 rounds of SHA-256.
