# A Megatron run in bf16 could not resume in fp32

**How it showed.** The review of 9c4015d loaded such a run with `cast=True`. The load said that a weight and its main copy were one object with two saved values.

**Cause.** In fp32 the optimizer's main copy is a view of the weight, and the load asked for both.

**Fix.** With `cast` and an optimizer, a weight in fp32 that was saved in a narrower type is read from its saved main copy. Every data-parallel rank so gets the same, exact weights.

**Test.** `test_a_run_in_bf16_resumes_in_fp32_with_its_main_weights` in `tests/trainers/test_megatron.py`.

**Cost.** None.
