# `dcp.load` raised for a NumPy array that the Checkpointer saved

**How it showed.** The review of 9c4015d saw it beside `storage_writer_commits_what_cannot_be_loaded`. It also held for arrays that 9c4015d's `StorageWriter` saved.

**Cause.** The Checkpointer stores an array as a tensor, and DCP asks for an array as a value. DCP shows a reader the state only after it has planned.

**Fix.** `StorageReader` finds the state in the call that led to it, as `StorageWriter` finds its process group. Where the state has an array, it describes the entry as a value, and reads the tensor into a new array.
DCP's own reader cannot do that, so a load from an exported folder still needs `torch.from_numpy(array)`. A checkpoint with an array of a dtype that PyTorch lacks still needs the Checkpointer.

**Test.** `test_dcp_loads_a_numpy_array_that_the_checkpointer_saved` in `tests/integration/torch/test_dcp_writer.py`.

**Cost.** The reader relies on the name of a private function of DCP's.
