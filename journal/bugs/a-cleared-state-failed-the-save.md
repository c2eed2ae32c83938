# A hook that cleared an optimizer's state failed the save

An independent tester found it, while trying to break [the fix for Lightning's hooks](lightning-s-hooks-saw-no-optimizer-states.md).

**How it showed.** The save raised that a `ShownState` is no plain value.

**Cause.** An empty one was left in the checkpoint.

**Fix.** It becomes a plain empty dict. The optimizer is saved in place all the same.

**Test.** `test_a_save_hook_may_clear_a_state` in `tests/trainers/test_lightning_optimizer_hooks.py`.

**Cost.** None.
