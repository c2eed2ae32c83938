# A restart passed over Lightning's save on an exception

An independent tester found this.

**How it showed.** With `save_on_exception=True`, a job that had saved at step 22 resumed from step 12.

**Cause.** The callback does not note that path, so the strategy took the save for the program's.

**Fix.** During an exception the strategy asks the callback for that path too. See [the design](../keeping-lightning-s-contract.md).

**Test.** `a_save_on_an_exception_is_resumed_from` in `tests/trainers/test_lightning_paths.py`.

**Cost.** That save waits for its commit.
