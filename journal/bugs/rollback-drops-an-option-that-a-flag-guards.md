# A rollback drops an option that an optimizer adds only once

> **Replaced in part.** [The stored tree](../the-stored-tree.md) has replaced the hook that watched an optimizer's first step.

**How it showed.** A tester of the fixes wrote an optimizer that adds `base_lr` to its groups at its first step, and notes that in an attribute. After a rollback to before that step, the next one raised `KeyError`.

**Cause.** The rollback takes back what the first step has added to the groups. The attribute is in no `state_dict()`, so it stays, and the optimizer does not add the option again.

**Why it is open.** From outside, this optimizer looks like one that adds the option whenever it is absent, and to keep the option gives that one a wrong value in silence. The error is the lesser harm. Roll back into a fresh optimizer.

**Test.** `test_an_optimizer_with_a_flag_of_its_own_steps_after_a_rollback_to_its_start` in `tests/integration/torch/test_torch_by_name.py` is expected to fail.
