# Lightning's `fit` started before the weights were loaded

An independent tester found this.

**How it showed.** An average that began in `on_fit_start` began from untrained weights. `weights_only=False` was dropped too.

**Cause.** The DDP strategy put off the whole load until the optimizers existed.

**Fix.** It loads when `DDPStrategy` does, and fills only the optimizers later. See [the design](../keeping-lightning-s-contract.md).

**Test.** `fit_starts_with_the_saved_weights` and `a_file_may_need_unpickling` in `tests/trainers/test_lightning_loading.py`.

**Cost.** Under DDP a load holds copies of the weights on the host.
