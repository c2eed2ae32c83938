# Three more PyTorch programs committed and then failed

A tester of the clients found these, as `committed_torch_states_cannot_resume_2`. All were loud, and commit 9c4015d had them too.

**Observers and lazy modules under activation checkpointing** could not be restored into a fresh model. Their names were taken from `named_modules`, which has the wrapper's name in them, and the state's do not. The wrapper's name is now left out.

**Weights that were tied and are now sharded differently** got moments that were sharded like the last of them, and the next step raised. Each now reads the saved moments into tensors of its own. Those begin as copies of its present moments, so that with `resize` it keeps its new rows as its twin does, which `test_weights_that_were_tied_each_keep_their_own_moments_in_new_rows` shows. Low-bit and nested moments are still copied from the last.

**With plan caching, DCP's own writer failed after a save to Shardline.** DCP keeps one cache for each class of planner, and gave that writer our plan. Our plan now has the prefix that it asks for.
In the other order our writer got a plan that named no launch, and raised. A planner now has a cache key of its own while it plans for a `StorageWriter`, so the two writers share no plans. The error remains for a program that takes DCP's steps by itself.

**Tests.** `test_self_sizing_tensors_resume_under_activation_checkpointing` and `test_weights_that_were_tied_get_moments_that_are_sharded_as_each_is_now` in `tests/integration/torch/test_torch_resuming.py`, and `test_a_cached_plan_serves_dcp_s_own_writer_too` and `test_one_planner_caches_the_plans_of_both_writers` in `test_dcp_writer.py`.

**Cost.** None.
