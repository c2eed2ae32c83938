# A restore left ZeRO's secondary partitions stale

An independent tester saw this once.

**How it showed.** With `zero_hpz_partition_size`, a restore after a forward pass gave other losses.

**Cause.** The next pass gathered its weights from the secondary partitions, which the restore had not touched.

**Fix.** A restore drops those partitions, as an optimizer step does.

**Test.** `check_going_back_after_a_forward_pass` in `tests/trainers/deepspeed_differential.py`.

**Cost.** None.
