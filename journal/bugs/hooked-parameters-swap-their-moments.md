# Parameters whose entries were copies got each other's moments

**How it showed.** A tester of the clients gave a model a `state_dict` hook that copies some parameters, and changed the order of two of them in the optimizer. Each got the other's moments.

**Cause.** Such parameters match no entry of the state, so they go by position. Their order was checked only if no parameter at all had a name.

**Fix.** The save notes the order of those that a module of the state has, and the restore refuses another order.

**Test.** `test_parameters_whose_entries_are_copies_may_not_change_places` in `tests/integration/torch/test_torch_by_name.py`.

**Cost.** One more small value in such a checkpoint. Earlier checkpoints lack it, and are not checked.

**A regression.** A tester of the fix found that frozen parameters were refused in another order too. The order is now saved only if one of those parameters has state.
