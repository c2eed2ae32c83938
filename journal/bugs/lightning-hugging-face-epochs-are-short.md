# A Hugging Face stream had short epochs after a resume

An independent tester found this.

**How it showed.** After a resume within an epoch, every later epoch lacked its beginning. After one from an epoch's end they were empty, and a job with only `max_steps` hung.

**Cause.** Such a stream applies a loaded state at every `iter`, until `set_epoch` gives it another epoch.

**Fix.** When the resumed pass is over, a Hugging Face stream that is the dataset of a `StatefulDataLoader` forgets that state. Persistent workers have copies of it, so they are started anew.

**Still open.** The adapter does not look for such a stream inside a program's own loader or dataset. And Lightning does not call `on_train_epoch_start` for a resumed epoch, so a stream that gets `set_epoch` there is still at epoch 0 and ignores its state. No fix of either has been tried.

**Test.** `test_later_epochs_of_hugging_face_are_whole` and the test after it in `tests/trainers/test_lightning_loaders.py`. That file's last test shows what is open.

**Cost.** Persistent workers start once more after a resume.
