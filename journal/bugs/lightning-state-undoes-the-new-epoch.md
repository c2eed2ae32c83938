# A loader's own state undid the new epoch

An independent tester found this.

**How it showed.** A loader whose state has its sampler's epoch repeated the last epoch's order, when it resumed from the snapshot after an epoch. No release had this.

**Cause.** The state was loaded after Lightning had given the sampler its epoch.

**Fix.** The saved pass is ended when training starts, before any hook of the new epoch. A `StatefulDataLoader` used to hand its dataset the state after `on_train_epoch_start`. It makes two iterators from a finished state anyway, so making the first one early takes no extra pass.

**Test.** `test_a_loader_s_own_state_does_not_undo_the_new_epoch` and `test_a_dataset_keeps_the_epoch_that_a_hook_gave_it` in `tests/trainers/test_lightning_differential.py`.

**Cost.** None is known.
