# A Lightning resume skipped the turn of an epoch

An independent tester found this.

**How it showed.** After a kill during validation, that epoch was never validated, and the next had no `on_train_epoch_start`.

**Cause.** The snapshot came at the last batch's hook, from which Lightning jumps into the next epoch.

**Fix.** A snapshot comes when all the work of its batch or epoch is done. See [the design](../keeping-lightning-s-contract.md).

**Test.** `test_a_resume_from_a_snapshot_leaves_out_no_work` in `tests/trainers/test_lightning_loading.py`.

**Cost.** A failure during validation goes back to the snapshot before it.
