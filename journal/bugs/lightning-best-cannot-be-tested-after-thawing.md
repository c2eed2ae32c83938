# Lightning's best could not be tested after thawing

An independent tester found this.

**How it showed.** `test(ckpt_path="best")` raised if a layer had been thawed since that epoch.

**Cause.** The load also filled the optimizers that `fit` had left.

**Fix.** Only `fit` restores optimizers. See [the design](../keeping-lightning-s-contract.md).

**Test.** `a_test_needs_no_optimizer` in `tests/trainers/test_lightning_loading.py`.

**Cost.** None.
