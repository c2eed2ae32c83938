# A restore left ZeRO's secondary partitions stale

An independent tester saw this once.

**How it showed.** With `zero_hpz_partition_size`, a restore after a forward pass gave other losses.

**Cause.** The next pass gathered its weights from the secondary partitions, and DeepSpeed drops only those of the weights that it trains. So frozen weights kept their old values. A first test without frozen weights showed nothing.

**Fix.** A restore drops those partitions for every weight.

**Test.** `check_a_restore_after_a_forward_pass` in `tests/trainers/deepspeed_differential.py`.

**Cost.** None.
