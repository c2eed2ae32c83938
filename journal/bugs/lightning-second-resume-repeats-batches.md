# A second resume repeated an epoch's batches

An independent tester found this.

**How it showed.** After a resume from an epoch's last batch, one from within the next epoch began that again: 22 steps for 18.

**Cause.** Lightning moved on to the next epoch but still took it for half done, so it neither counted its start nor called its hooks.

**Fix.** The loops begin that epoch as they do after a snapshot. See [the design](../keeping-lightning-s-contract.md#the-place-in-the-data).

**Test.** `test_resumed_jobs_train_on_the_batches_of_an_unbroken_one` in `tests/trainers/test_lightning_differential.py`.

**Cost.** `on_train_epoch_start` is called there, which it is not with Lightning's files. A step that was already saved with the wrong counts keeps them.
