# A module's own dict of extra state was half filled

A tester of the fixes to programs suspected this, and its test confirmed it.

**How it showed.** `get_extra_state` returned the module's own dict, and the program relied on its being filled in place, as DCP and commit 9c4015d fill it. So `set_extra_state` did nothing, or a `state_dict()` was restored and never loaded. The dict got the saved tensors and kept its fresh plain values.

**Cause.** The fix that lets extra state grow builds a new dict, and gives the plain values only to that.

**Fix.** The old dict gets each restored leaf that it has a place for, after `set_extra_state` has had the new dict and has changed nothing in the old one.
Filling it in any case undid a `set_extra_state` that resets a flag, and [filling it beforehand lost lists](own-extra-state-comes-back-empty.md).

**Tests.** `test_a_module_s_own_dict_of_extra_state_is_filled` and `test_what_set_extra_state_puts_in_its_own_dict_stays`, in `tests/integration/torch/test_torch_resuming.py`.

**Cost.** That second file has it.
