# Batches were skipped in another order

An independent tester found this.

**How it showed.** With a `WeightedRandomSampler`, a resumed epoch missed 6 rows of 24 and repeated 6.

**Cause.** The resumed pass drew a new order.

**Fix.** A step has the states of the generators from which its pass drew, and the resume borrows them. See [the design](../keeping-lightning-s-contract.md#the-place-in-the-data).

**Test.** `test_resumed_jobs_train_on_the_batches_of_an_unbroken_one` in `tests/trainers/test_lightning_differential.py`.

**Cost.** A step has 3 to 5 kB a rank for each such state. Steps of earlier releases have none.
