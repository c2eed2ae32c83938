# A module that refilled its own list of extra state lost it

A tester of the fixes found this, as `own_extra_state_comes_back_empty`. Commit cc5024c did not have it.

**How it showed.** `get_extra_state` returned the module's own dict, and `set_extra_state` cleared a list in it and extended that with the saved one. The list came back empty. So did a list and a tensor that the module also held as attributes. A `set_extra_state` that compared the saved configuration with its own saw no difference.

**Cause.** [The fix that fills the module's own dict](own-dict-of-extra-state-is-half-filled.md) put the restored objects there before `set_extra_state` ran. The module then copied each onto itself, and its own objects were no longer in the dict.

**Fix.** `set_extra_state` finds its dict as `load_state_dict` would leave it. The dict is filled only after all objects are loaded, with copies, and only if the module has changed nothing in it.
The test also showed that a tensor could not grow once it had been encoded as part of a plain value, which every save of a tuple did. Encoding now reads a copy.

**Tests.** `test_a_module_refills_the_lists_and_tensors_in_its_own_dict_of_extra_state` and `test_set_extra_state_finds_the_fresh_values_in_its_own_dict`, in `tests/integration/torch/test_torch_resuming.py`.

**Cost.** The fresh values are encoded twice, to see whether they have changed. A `set_extra_state` that ignores its argument, and yet reads or changes its own dict, gets no saved plain values there, as with `torch.load`.
A dict that the module leaves as it was is overwritten, as under DCP, even if other modules share it.
