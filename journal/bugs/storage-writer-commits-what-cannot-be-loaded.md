# `StorageWriter` committed what `dcp.load` could not read

**How it showed.** The review of 9c4015d saved a NumPy array, a list of them, and a dict under a planner that does not flatten. Each save committed, and each load raised.

**Cause.** DCP takes each of those for one value. The writer passed it on as it was, so it was stored as tensors or as a branch.

**Fix.** The writer wraps each of DCP's values in `Whole`, which is stored as one plain value. The PyTorch Checkpointer restores such a value into an array, a list or a dict, in place, which also mends the arrays of an imported folder.

**Test.** `test_what_dcp_takes_for_one_value_comes_back_by_either_way` in `tests/integration/torch/test_dcp_writer.py`.

**Cost.** Arrays that go through `StorageWriter` are now plain values, so safetensors leave them out. `dcp.load` still raises for an array that was stored as a tensor, by a Checkpointer or by an older writer. The Checkpointer restores those.
