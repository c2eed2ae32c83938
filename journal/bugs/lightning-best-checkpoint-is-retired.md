# Retention deleted Lightning's best checkpoint

An independent tester found this.

**How it showed.** With one callback for the best epoch and one for the newest, the best was gone when `fit` ended.

**Cause.** Only `keep_last` decided which steps stayed.

**Fix.** A step is spared until Lightning gives up its path and the replacement has committed. See [the design](../keeping-lightning-s-contract.md).

**Test.** `the_best_outlives_newer_saves` in `tests/trainers/test_lightning_paths.py`.

**Cost.** The store holds as many checkpoints as Lightning's folder would.
