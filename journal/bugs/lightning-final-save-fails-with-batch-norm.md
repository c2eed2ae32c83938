# Lightning's final save failed with batch norm

An independent tester found this.

**How it showed.** On two ranks, `save_checkpoint` after `fit` raised `NotSavedError`.

**Cause.** The statistics differ between ranks, which was allowed only while the DDP wrapper lived.

**Fix.** The strategy lets all entries differ that nothing keeps equal, so the first rank's are saved, as in Lightning's files. See [the design](../keeping-lightning-s-contract.md).

**Test.** `rank_0_s_statistics_are_saved_after_fit` in `tests/trainers/test_lightning_loading.py`.

**Cost.** Copies of buffers, and of layers that `BaseFinetuning` has frozen, are no longer compared.
