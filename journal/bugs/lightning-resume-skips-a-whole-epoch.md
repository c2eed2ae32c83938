# A resume trained nothing in the next epoch

An independent tester found this.

**How it showed.** With a `StatefulDistributedSampler`, a resume after an epoch ran 12 steps of 18.

**Cause.** The sampler takes up its loaded count when it is first asked, which was in the new pass.

**Fix.** The saved pass is loaded and asked for its end before the next begins. See [the design](../keeping-lightning-s-contract.md#the-place-in-the-data).

**Test.** `test_resumed_jobs_train_on_the_batches_of_an_unbroken_one` in `tests/trainers/test_lightning_differential.py`.

**Cost.** Nothing.
