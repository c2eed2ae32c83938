# Under `round_robin_gradients`, the first step scrambled restored weights

An independent tester found this.

**How it showed.** After a restore of only the weights and a step at a rate of 0, most weights were not the saved ones.

**Cause.** DeepSpeed's links from weights to their masters ignore that option's order, unless some weight is padded.

**Fix.** Under stages 1 and 2, a weight's place among the masters comes from its place in the flat group. That also covers a weight that was frozen after `initialize`.

**Test.** `check_that_a_step_keeps_restored_weights` in `tests/trainers/deepspeed_differential.py`.

**Cost.** None is known.
