# A scheduler does not follow the groups of a `ZeroRedundancyOptimizer`

> **Replaced in part.** A restore no longer works out a rank's role. A value that differs [goes to its own rank or group, or is refused](../values-that-differ.md).

Found by an independent tester.

**How it showed.** A `ZeroRedundancyOptimizer` was saved with two groups and restored with one, and the other way round. The restore returned, but the scheduler's lists had their old length, and the next `step` of a `LambdaLR` raised `ValueError`. With plain SGD the first was fitted and the second refused. The release fails in the same way.

**Cause.** `TorchTemplate` in `torch/template.py` notes the optimizer in `_by_name` under the `id` of its stand-in. It looks it up by the scheduler's own optimizer, finds nothing, and skips the regrouping.

**Test.** See `test_a_scheduler_s_lists_follow_the_groups_of_a_zero_redundancy_optimizer` in `tests/integration/torch/test_mistaken_schedules.py`.

This is open.
