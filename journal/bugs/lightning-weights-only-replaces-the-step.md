# Lightning's weights-only checkpoint replaced the full one

> **Replaced in part.** The example's strategy has become an adapter, in which [a path has a pointer and a program's own saves are files](../keeping-lightning-s-contract.md).

**How it showed.** A tester of the clients added a second `ModelCheckpoint` with `save_weights_only`. It replaced each full step, and the job could not resume.

**Cause.** The example's strategy saved every checkpoint as its step of the one run.

**Fix.** A checkpoint with no optimizer states goes to its path through Lightning's own code, which also removes old ones.

**Test.** `test_a_checkpoint_of_only_the_weights_goes_to_its_path_and_replaces_no_step` in `tests/trainers/test_lightning.py`.

**Cost.** Such checkpoints need a folder that all hosts share, as they do without Shardline.
