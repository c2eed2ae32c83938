# `gc.freeze()` hides modules from the searches of the process

A tester of the clients suspected this, and a test confirmed it. **It is open.**

**How it shows.** Python does not list frozen objects. So an overlapped save of a `state_dict()` does not find its module, watches a large buffer that it should clone, and fails when the next pass changes that.
By reading, the buffers of a DDP wrapper that was frozen before `shardline.torch` was imported are refused too. Both are loud.

**What was fixed.** [The few layouts that fit two readings](fsdp-over-uneven-tensor-parallel.md) were refused as well. FSDP's parameters are now found through PyTorch's own list of its modules, with no search. The test of that lookup in `test_torch_resuming.py` now also freezes.

**Why it is open.** To unfreeze and freeze again would freeze all that the program has made since. A walk from the running frames would keep their old locals alive, with any tensors among them. Neither was built.

Wrapping `gc.freeze`, so that it notes the modules first, was built and undone. It made every program that imports `shardline.torch` search the process, which [crashed other threads](search-crashes-another-thread.md), and it still missed what was frozen before the import.

**Way round.** Give the save the module itself, and call `gc.freeze()` only after the first save.

**Test.** `test_an_overlapped_save_clones_a_large_buffer_of_a_frozen_module` in `tests/integration/torch/test_torch_resuming.py` is expected to fail.
