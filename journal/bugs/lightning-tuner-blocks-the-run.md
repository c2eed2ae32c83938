# Lightning's Tuner blocked the run

An independent tester found this.

**How it showed.** After `lr_find`, `fit` could not begin a new run, and on an older run the Tuner's save was refused.

**Cause.** Its scratch save became a step.

**Fix.** A save that is not Lightning's own for resuming goes to its path. See [the design](../keeping-lightning-s-contract.md).

**Test.** `the_tuner_leaves_the_run_alone` in `tests/trainers/test_lightning_paths.py`.

**Cost.** A program's own save blocks for its file, and needs a shared folder.
