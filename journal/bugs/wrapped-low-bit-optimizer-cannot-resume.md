# A low-bit optimizer could not resume under Accelerate

An independent tester found this.

**How it showed.** A Transformers job with `optim="adamw_torch_8bit"` committed a step, and its restart raised.

**Cause.** Only torchao's optimizer can make its moments, and the restore asked Accelerate's wrapper for them.

**Fix.** It asks the optimizer within.

**Test.** `test_an_optimizer_that_accelerate_has_wrapped_resumes` in `tests/trainers/test_torchao.py`.

**Cost.** There is none.
