# `dcp.load` raises for a NumPy array that the Checkpointer saved

This bug is open.

**How it showed.** The review of 9c4015d saw it beside `storage_writer_commits_what_cannot_be_loaded`. It also holds for an export of such a step, and for arrays that 9c4015d's `StorageWriter` saved.

**Cause.** The Checkpointer stores an array as a tensor, and DCP asks for an array as a value. A reader must say which of the two each entry is before it sees the state, and a checkpoint does not record that a tensor came from NumPy.

**Way round.** Give `dcp.load` `torch.from_numpy(array)`, or restore with the Checkpointer. No fix was tried.

**Test.** `test_dcp_loads_a_numpy_array_that_the_checkpointer_saved` in `tests/integration/torch/test_dcp_writer.py` is expected to fail.
