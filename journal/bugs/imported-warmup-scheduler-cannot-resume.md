# A warm-up schedule that DCP saved could not be restored

**How it showed.** The review of 9c4015d imported a `LambdaLR` of a `functools.partial`, as Hugging Face makes them. The restore missed `schedule.lr_lambdas`.

**Cause.** That entry is `[{}]`, for which DCP stores nothing, and the Checkpointer asked for it as one value.

**Fix.** A list that holds only empty dicts, and of which nothing was saved, asks for nothing.

**Test.** `test_a_warm_up_schedule_that_dcp_saved_resumes` in `tests/integration/torch/test_dcp_writer.py`.

**Cost.** None.
