# A loader's own state undid the new epoch

An independent tester found this.

**How it showed.** A loader whose state has its sampler's epoch repeated the last epoch's order, when it resumed from the snapshot after an epoch. No release had this.

**Cause.** The state was loaded after Lightning had given the sampler its epoch.

**Fix.** A state that is not torchdata's is loaded when training starts, as it used to be. A `StatefulDataLoader` still hands its dataset the state after `on_train_epoch_start`, which stays open. To make it do so earlier takes an extra pass, which a stream may count.

**Test.** `test_a_loader_s_own_state_does_not_undo_the_new_epoch` in `tests/trainers/test_lightning_differential.py`.

**Cost.** None is known.
