# The searches for optimizers stalled a save until it failed

An independent tester found this in [an earlier fix](optimizer-without-its-model-gets-another-order.md). No release had it.

**How it showed.** With the `state_dict()` of 32 optimizers, and three million lists in the process, the first save stalled for 62 s and failed.

**Cause.** It searched the process twice for each optimizer. Each search took two passes, and after `gc.freeze()` a walk in Python too. A restore did the same.

**Fix.** All optimizers of a save or a restore share one search, which is a single pass in C. It does not look for frozen objects, so an optimizer whose module is frozen goes by position, as in PyTorch.

**Test.** `test_all_optimizers_of_a_state_share_one_search_of_the_process` in `tests/integration/torch/test_new_splits.py`.

**Cost.** The first save of an optimizer that is stored by position still takes that one pass.
