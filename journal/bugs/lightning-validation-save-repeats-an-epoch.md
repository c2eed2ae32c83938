# A resume from the validation at an epoch's last batch repeated that epoch's rows

An independent tester found this. The release 2221d449 did not have it.

**How it showed.** A stream without a length had its epoch in its state, and `val_check_interval` divided the epoch. After a resume from the save at the last validation, the next epoch trained on the old rows.

**Cause.** The saved pass had ended, so nothing made an iterator for it. The `StatefulDataLoader` kept the state until the next pass, and gave it to the stream after `on_train_epoch_start`.

**Fix.** `_end_pass` makes that iterator at once, if the dataset is in this process.

**Test.** `test_a_save_at_the_last_batch_s_validation_does_not_undo_the_next_epoch` in `tests/trainers/test_lightning_streams.py`.

**Cost.** None is known.
