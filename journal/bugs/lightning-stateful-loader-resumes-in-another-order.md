# A stateful loader resumed in another epoch's order

The differential test found this.

**How it showed.** A `StatefulDataLoader` with a shuffling `DistributedSampler` ended the resumed epoch with other batches than an unbroken job.

**Cause.** Lightning loads its state and begins its pass before the sampler is told the epoch.

**Fix.** The strategy loads the state again when the sampler knows. See [the design](../keeping-lightning-s-contract.md).

**Test.** `test_a_resume_from_a_snapshot_leaves_out_no_work` in `tests/trainers/test_lightning_loading.py`.

**Cost.** The loader's workers start twice.
