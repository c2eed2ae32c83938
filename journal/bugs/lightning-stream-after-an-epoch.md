# A stream began the next epoch at the wrong place

An independent tester and a developer found this.

**How it showed.** After a resume from the end of an epoch, a stream that goes on across epochs under `limit_train_batches` began again. A stream that keeps a loaded position for its next `iter` went on where it should have begun again, or gave a whole epoch no batch.

**Cause.** A state does not say what a stream does at its next pass. To load it was wrong for one kind, and to drop it was wrong for the other.

**Fix.** Such a checkpoint also has each stream's state from before its last batch. The resume loads that and reads the batch again, so the stream ends its pass as the saved one did. If that does not lead to the saved state, the saved one is loaded wherever it used to be.

**Left as Lightning has it.** Without `limit_train_batches` or `max_steps`, a `ModelCheckpoint` from an epoch's end gives no loader its state, so a stream that counts its own epochs counts from the start. Programs change their data at that point, and an old position would skip rows of the new data.

**Test.** `test_a_stream_that_outlasts_an_epoch_goes_on`, the test after it, and `test_a_stream_may_count_before_or_after_it_yields` in `tests/trainers/test_lightning_differential.py`.

**Cost.** One batch is read twice, and such a step has two states of each stream.
