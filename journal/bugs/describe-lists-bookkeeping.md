# `describe` listed entries that the program had not saved

**How it showed.** A tester of the fixes built a state from `describe()`. It had the digests of DDP's buffers, which a model refuses, and the PerRank outline of empty extra state, which cannot be read as a plain value.

**Cause.** Both are ordinary entries of the checkpoint.

**Fix.** `describe` leaves out outlines that are arrays or PerRank values.

**Test.** `test_one_group_s_buffers_do_not_replace_another_s` in `tests/integration/torch/test_torch_ddp.py`, and `test_describe_lists_no_per_rank_value_that_the_program_has_not_made` in `tests/integration/torch/test_torch_by_name.py`.

**Cost.** None.
