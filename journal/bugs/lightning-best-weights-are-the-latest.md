# The Lightning example tested the latest step in place of the best weights

> **Replaced in part.** The example's strategy has become an adapter, in which [a path has a pointer and a program's own saves are files](../keeping-lightning-s-contract.md).

A tester of the clients found this.

**How it showed.** The best checkpoint had been saved with `save_weights_only`, and `trainer.test` on its path ran on the run's latest step.

**Cause.** The strategy took any path that it did not know for the latest step.

**Fix.** Only the path "shardline" means that. A path that is no step is loaded from its file or folder, and raises `FileNotFoundError` if there is none.
A tester of this fix found that an older file then hid a step that had been saved under its path. The store is now asked first, which the last test in that file shows.

**Test.** `test_a_path_is_never_taken_for_the_latest_step` in `tests/trainers/test_lightning.py`.

**Cost.** A program that copies the new strategy must resume with that very path. A path that the process does not know costs one small restore.
