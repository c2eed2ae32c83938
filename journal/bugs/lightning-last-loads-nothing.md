# Lightning's "last" loaded nothing

An independent tester found this.

**How it showed.** `test(ckpt_path="last")` ran on untrained weights.

**Cause.** Lightning finds that path by listing the folder, which was empty.

**Fix.** Each save leaves a pointer at its path. See [the design](../keeping-lightning-s-contract.md).

**Test.** `last_is_found` in `tests/trainers/test_lightning_paths.py`.

**Cost.** Each save writes one small file.
