# A Lightning resume forgot the accumulation

An independent tester found this.

**How it showed.** With `GradientAccumulationScheduler`, a job that resumed within an epoch made 11 steps for 10.

**Cause.** The callback sets its factor only when an epoch begins.

**Fix.** The strategy has it do so on a resume too. See [the design](../keeping-lightning-s-contract.md).

**Test.** `test_a_resume_from_a_snapshot_leaves_out_no_work` in `tests/trainers/test_lightning_loading.py`.

**Cost.** None.
