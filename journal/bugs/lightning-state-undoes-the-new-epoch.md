# A loader's own state undid the new epoch

An independent tester found this.

**How it showed.** A loader whose state has its sampler's epoch repeated the last epoch's order, when it resumed from the snapshot after an epoch. No release had this.

**Cause.** The state was loaded after Lightning had given the sampler its epoch.

**Fix.** A state that is not torchdata's is loaded when training starts, as it used to be. A `StatefulDataLoader` hands its dataset the state when it makes an iterator. Without workers, that iterator is now made when training starts and used later, so there is no extra pass and no batch is read before `on_train_epoch_start`.

A stream with a length needed [a fix of its own](lightning-sized-stream-undoes-the-new-epoch.md).

**Test.** `test_a_loader_s_own_state_does_not_undo_the_new_epoch` and `test_a_dataset_keeps_the_epoch_that_a_hook_gave_it` in `tests/trainers/test_lightning_differential.py`.

**Cost.** None is known.
