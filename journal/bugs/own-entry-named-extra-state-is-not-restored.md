# A program's own entry whose key ended in `_extra_state` was not restored

A tester of the fixes to programs found this, as `own_entry_named_extra_state_is_not_restored`.

**How it showed.** An object under the key `loader_extra_state` never got its state, and a new dict took its place in the state.

**Cause.** The fix that lets extra state grow took any name with that ending for a module's extra state, and put a stand-in even where an object was.

**Fix.** Only the key `_extra_state` itself counts, and an object is never replaced. A dict under that key that belongs to no object or module is filled in place if it has the saved leaves. Otherwise it is still replaced, since it may come from `get_model_state_dict`.

**Test.** `tests/integration/torch/test_torch_resuming.py::test_a_program_s_own_entry_is_filled_in_place_whatever_its_key`.

**Cost.** None.
