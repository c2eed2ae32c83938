# Each resume of a stream lost a batch

An independent tester found this.

**How it showed.** A `StatefulDataLoader` with no length never gave the batch after the saved one.

**Cause.** Lightning fetches one batch ahead, so the loader's state was one too far.

**Fix.** The checkpoint gets the state from before that fetch. See [the design](../keeping-lightning-s-contract.md#the-place-in-the-data).

**Test.** `test_resumed_jobs_train_on_the_batches_of_an_unbroken_one` in `tests/trainers/test_lightning_differential.py`.

**Cost.** Such a loader is asked for its state at each batch, and that is copied if it has no workers. This was not timed.

This holds [only for torchdata's loaders](lightning-own-loader-repeats-a-batch.md).
