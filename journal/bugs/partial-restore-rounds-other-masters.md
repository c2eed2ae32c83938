# Without ZeRO, a restore of some weights rounded the masters of the others

This was found by reading the code. No release had it.

**How it showed.** Under DeepSpeed with bfloat16 and no ZeRO, a restore of one weight left the masters of all the others rounded to bfloat16.

**Cause.** For those optimizers, [the refresh of masters](first-step-undoes-restored-weights.md) used DeepSpeed's `refresh_fp32_params`, which copies every weight.

**Fix.** The fused and the unfused optimizer keep their masters in the order of their weights, so each restored weight is copied to its own. The optimizer of bfloat16 pipelines has DeepSpeed's links, as under ZeRO.

**Test.** `check_that_other_masters_stay_without_zero` in `tests/trainers/deepspeed_differential.py`. It makes DeepSpeed wrap AdamW in each of the three, so it runs neither a compiled optimizer nor a pipeline.

**Cost.** None is known.
