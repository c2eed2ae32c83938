# A stream begins the next epoch at the wrong place

> **Replaced in part.** These cases are now judged by [one comparison with Lightning's own files](../lightning-beside-its-files.md).

An independent tester and a developer found this. It is open.

**How it shows.** After a resume from a `ModelCheckpoint` at an epoch's end, a stream that goes on across epochs under `limit_train_batches` begins again. After a resume from a snapshot or a last batch, a stream that keeps a loaded position for its next `iter` goes on where it should begin again, or gives a whole epoch no batch. The latter is [fixed for streams without a length](lightning-stream-repeats-its-last-fetch.md).

**Cause.** A state does not say what a stream does at its next pass. To load it is wrong for one kind, and to drop it is wrong for the other.

**What failed.** Reading the last batch again [broke programs that had worked](../guessing-a-stream-s-place.md).

**Test.** `test_a_stream_that_outlasts_an_epoch_goes_on` in `tests/trainers/test_lightning_differential.py` is expected to fail, and so is the last test in `tests/trainers/test_lightning_loaders.py`.
