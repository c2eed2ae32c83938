# ZeRO's stage 3 refused a restore of only the weights

An independent tester found this.

**How it showed.** A restore into `engine.module` raised if some weight was too large to stay gathered.

**Cause.** Stage 3 leaves such a weight empty.

**Fix.** DeepSpeed's Checkpointer gives each such weight room in the host's memory during the restore, and the rank's partition is taken from that. To gather them would hang a restore that only some ranks make.

**Test.** `check_that_a_step_keeps_restored_weights` in `tests/trainers/deepspeed_differential.py`.

**Cost.** Each rank holds the whole model for that time. With `resize`, or beside an engine, such a restore still raises.
