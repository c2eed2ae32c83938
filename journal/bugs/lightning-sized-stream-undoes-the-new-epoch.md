# The state of a stream with a length undid the new epoch

An independent tester found this, and a second reader showed that the release 2221d449 did not have it.

**How it showed.** After a resume between epochs, such a stream in a `StatefulDataLoader` gave the last epoch's rows again, if its state had the epoch that `on_train_epoch_start` sets.

**Cause.** Lightning stops at the length, so the saved pass must be read to its end once. That was done after the hook, with the loading of the state.

**Fix.** Both now come before the hook, in the order of an unbroken job: the old pass, the hook, the new pass. To load before the hook and read after it would cost a batch if the hook resets the position.

**Still open.** A stream that raises when it is read before the hook is loaded and read after it, as before.

**Test.** `test_a_stream_with_a_length_keeps_the_epoch_that_a_hook_gave_it` in `tests/trainers/test_lightning_differential.py`, and the last two tests in `tests/trainers/test_lightning_streams.py`. The very last is expected to fail.

**Cost.** Such a stream is asked for one batch before the first hook of the resumed job.
