# `gc.freeze()` hid modules from the searches of the process

A tester of the clients suspected this, and a test confirmed it. **A part of it is open.**

**How it showed.** An overlapped save of a `state_dict()` did not find its module, watched a large buffer that it should clone, and failed when the next pass changed that. [The few layouts that fit two readings](bug-fsdp-over-uneven-tensor-parallel.md) were refused too.

**Cause.** Python does not list frozen objects.

**Fix.** Importing `shardline.torch` wraps `gc.freeze`, which now first notes the modules, optimizers and parameters of FSDP by weak references (`torch/searching.py`).

**Still open.** What was frozen before that import, or through a name for the function that was bound before it, stays hidden. So does such a DDP wrapper. The failures are loud. To unfreeze and freeze again would freeze all that the program has made since, and a walk from the running frames would keep their old locals alive, with any tensors among them.

**Tests.** `test_an_overlapped_save_clones_a_large_buffer_of_a_frozen_module` in `tests/integration/torch/test_torch_resuming.py` was the expected failure, and the test of `_is_of_fsdp` there now freezes too. `test_a_module_that_was_frozen_before_the_import_is_found` is expected to fail.

**Cost.** Shardline replaces a function of Python's, and each call of it goes once over the objects that are not yet frozen.
