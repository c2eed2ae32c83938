# A Lightning hook that changed nothing failed each save

An independent tester found it, while trying to break [the fix for Lightning's hooks](lightning-s-hooks-saw-no-optimizer-states.md).

**How it showed.** Under FSDP2 or `ZeroRedundancyOptimizer`, the usual hook that moves `optimizer_states` to the host raised that it had changed them.

**Cause.** The check asked for the very containers that it had shown.

**Fix.** It compares keys and leaves. A tensor with the same bytes on another device counts as the same. That last part has not run on a GPU.

**Test.** `moved` in `tests/trainers/test_lightning_optimizer_hooks.py`.

**Cost.** A tensor that a hook has moved is copied to the host once more, to compare it.
