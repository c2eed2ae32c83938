# Lightning's best path had worse weights

An independent tester found this.

**How it showed.** With a fixed `filename` and `save_top_k=2`, "best" loaded the last epoch.

**Cause.** Lightning adds a version to a name only if a file has that name, and a save left none.

**Fix.** Each save leaves a pointer at its path. See [the design](../keeping-lightning-s-contract.md).

**Test.** `one_filename_gets_versions` in `tests/trainers/test_lightning_paths.py`.

**Cost.** Each save writes one small file.
