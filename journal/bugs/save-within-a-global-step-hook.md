# A save within a hook of all optimizers made the step raise

> **Replaced in part.** [The stored tree](../the-stored-tree.md) has replaced the hook that watched an optimizer's first step.

**How it showed.** A tester of the fixes saved plain SGD from a global step hook that had another after it. `step` raised "OrderedDict mutated during iteration".

**Cause.** The first save of an optimizer with no state registered the hooks that watch first steps, while torch was going through its hooks.

**Fix.** The Checkpointer registers them when it is made.

**Test.** `test_a_hook_of_all_optimizers_may_save_one_that_has_no_state` in `tests/integration/torch/test_torch_by_name.py`.

**Cost.** Every optimizer's step calls two short hooks once a Checkpointer exists. The process's first Checkpointer must not be made within such a hook.
