# A stream with a length lost the next epoch's first batch

An independent tester found this. The release 2221d449 did not have it.

**How it showed.** An endless stream in a `StatefulDataLoader` gave the steps of an epoch as its length. After a resume between epochs, one batch was never trained. A stream that wraps its position lost one too.

**Cause.** A resume [reads the saved pass once more](lightning-sized-stream-undoes-the-new-epoch.md) to end it, and threw away a batch if one came.

**Fix.** If a batch comes, `read_to_end` compares the stream's state after a second read in the same pass with that after a read in a new pass. If they are equal, the stream goes on across passes, so it gets its state again and is left unread. To do that whenever a batch comes would be wrong for a stream that begins every pass anew, and lags or is longer than it says. Its next pass would begin at the saved place.

**Still open.** A stream in persistent workers still loses the batch, as does one whose states cannot be compared.

**Test.** `test_a_stream_with_a_length_keeps_the_next_epoch_s_first_batch` in `tests/trainers/test_lightning_streams.py`. The test after it is expected to fail.

**Cost.** A stream that gives a batch beyond its length is loaded three times and asked for up to five batches in such a resume.
