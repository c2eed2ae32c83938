# A Lightning resume dropped an epoch

An independent tester found this.

**How it showed.** With a `StatefulDataLoader`, the epoch after a kill during validation had no batches.

**Cause.** The snapshot had the loader at its end, and the next epoch got that state.

**Fix.** The snapshot comes after the epoch, and a resume tells the loader that its pass is over. See [the design](../keeping-lightning-s-contract.md).

**Test.** `test_a_resume_from_a_snapshot_leaves_out_no_work` in `tests/trainers/test_lightning_loading.py`.

**Cost.** A failure during validation goes back to the snapshot before it.
