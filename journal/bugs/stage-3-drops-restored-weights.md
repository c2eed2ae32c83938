# ZeRO's stage 3 dropped restored weights that had no optimizer

An independent tester found this in [an earlier fix](stage-3-refuses-only-the-weights.md). No release had it.

**How it showed.** A restore of only the weights returned its step and left them random, if the engine had no optimizer, or if the module came from `zero.Init` and had no engine yet.

**Cause.** The restore filled whole copies of the weights, and only the refresh of an optimizer's masters took the partitions from those.

**Fix.** The Checkpointer that gives a weight room also takes its partition. A weight whose partition is quantized or on NVMe gets no room, so its restore raises as it used to. Those two cases were read in DeepSpeed's code, and not run.

**Test.** `check_split_weights_that_have_no_optimizer` in `tests/trainers/deepspeed_differential.py`.

**Cost.** A partition that has a master is copied twice.
