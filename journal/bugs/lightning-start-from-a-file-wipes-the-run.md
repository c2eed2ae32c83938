# A second start from a Lightning file wiped the run

An independent tester found this.

**How it showed.** A job began with `fit(ckpt_path="old.ckpt")`, and was started again with the same command. It saved over the run, and retention deleted all earlier work.

**Cause.** To look the path up, the strategy restored the latest step's table, which counted as resuming.

**Fix.** It reads the table with `peek_with`, which does not count, so the first save is refused. See [the design](../keeping-lightning-s-contract.md).

**Test.** `test_a_second_start_from_a_file_is_refused` in `tests/trainers/test_lightning_paths.py`.

**Cost.** Such a job must give "shardline" when it restarts.
