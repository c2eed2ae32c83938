# A resume from the end of a `fit` lost an epoch

An independent tester found this. The release 2221d449 did not have it for a stream in a plain `DataLoader`.

**How it showed.** A job ended at `max_steps=8`, and `save_last=True` saved in `on_train_end`. A job with a higher limit gave the next epoch no batch, and trained 12 steps of 16 in all. If the limit had cut an epoch, its rest was trained under the next epoch's number and order, so rows came twice.

**Cause.** Such a checkpoint counts its epoch as completed, so Lightning begins a new one. With `max_steps` it still keeps the counts of the old epoch's batches, and the adapter left out that many.

**Fix.** After a last batch, the next epoch begins as it does after a snapshot between epochs. A cut epoch is begun again under its own number, and goes on after its trained batches. Its counts are taken back in the checkpoint, since `train_dataloader` may read the epoch before any hook.

To enter the cut epoch without `on_train_epoch_start` was rejected. Lightning calls that hook after such a checkpoint, so programs may rely on what it sets up.

**Still open.** `skip_batches=False` keeps Lightning's counts, and so does a cut epoch of steps with `dataloader_iter`. Without `max_steps`, Lightning drops the rest of a cut epoch.

A file that is saved after `fit` has returned gets the right epochs. But Lightning has by then dropped the fetcher, with the pass's order and the batch fetched ahead, and the loaders' iterators. No fix has been tried. One could note the place when training ends, but that asks loaders for states in jobs that never save them.

**Test.** `tests/trainers/test_lightning_longer_fits.py`. Its last case shows the lost batch, and is expected to fail.

**Cost.** The opening and closing hooks of a cut epoch run in both jobs.
