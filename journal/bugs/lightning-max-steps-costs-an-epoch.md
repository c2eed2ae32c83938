# A resume with `max_steps` counted an epoch twice

An independent tester found this.

**How it showed.** A job with `max_epochs=3`, `max_steps=99` and the default `ModelCheckpoint` ended after 12 of its 18 steps. Samplers were also told an epoch that was one too high.

**Cause.** A checkpoint from `on_train_epoch_end` counts its epoch as processed. With `max_steps`, Lightning enters that epoch again and counts it again. That count ends the job, and the samplers get it as their epoch.

**Fix.** An epoch that is entered again does not count as processed. If the saved epoch had its last batch and a loader of the program's own has already given another, the next epoch begins at once.

**Still open.** Without validation, Lightning fetches one batch in the epoch that it enters again. A loader of the program's own that has a length may give one. To skip that fetch would cost a whole epoch to a loader that needs it to end its saved pass. `skip_batches=False` and steps with `dataloader_iter` keep Lightning's count.

**Test.** `test_max_steps_costs_no_epoch` and the test after it in `tests/trainers/test_lightning_loaders.py`. That file's last test shows the extra batch.

**Cost.** None is known. As with Lightning's files, `on_train_epoch_end` runs again for an epoch that is entered again.
