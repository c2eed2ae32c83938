# The first step undid a restore of only the weights

An independent tester found this under DeepSpeed. Megatron's page had it as a caveat.

**How it showed.** After a restore into `engine.module` under ZeRO-2, the losses were 0.004, 3.684 and 3.316.

**Cause.** The optimizer keeps master copies of the weights, and each step writes those back. They still had the values that the job began with.

**Fix.** A restore gives each weight that it fills to its master, unless the master is restored too (`torch/masters.py`, `megatron/masters.py`). The trainers' own calls refresh all masters, which would round those of the weights that were not restored.

**Test.** `check_a_restore_of_only_the_weights` in `tests/trainers/deepspeed_differential.py`, and `test_a_load_of_only_the_weights_lasts` in `tests/trainers/test_megatron.py`.

**Cost.** Such a restore searches the process's objects once, for its engines or optimizers.
