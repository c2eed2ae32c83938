# A save changed the model through a hook

This covers `state_dict_hook_changes_the_model`, which the review of 9c4015d found.

**How it showed.** A `state_dict` hook that assigned to `.data` rounded the live weights at the first save.

**Cause.** To avoid detaching each tensor, the save called `state_dict(keep_vars=True)`, which gives hooks the parameters themselves.

**Fix.** It does that only if no module in the model has a hook or a method of its own that would see them. The hook of PyTorch's activation checkpointing, which only renames, does not count.

**Tests.** `tests/integration/torch/test_torch_resuming.py`.

**Cost.** Each save walks the modules once more. A model with such a hook has its tensors detached, as under DCP.
