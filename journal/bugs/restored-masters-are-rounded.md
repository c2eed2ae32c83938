# A restore rounded the masters that it had just restored

An independent tester found this.

**How it showed.** With Accelerate's model and optimizer over DeepSpeed without ZeRO, all masters came back rounded to bfloat16. No release had this.

**Cause.** [The refresh of masters](first-step-undoes-restored-weights.md) did not see that the state had the optimizer too.

**Fix.** It passes over an engine whose masters are among the restored tensors.

**Test.** `check_that_restored_masters_stay` in `tests/trainers/deepspeed_differential.py`.

**Cost.** None is known.
