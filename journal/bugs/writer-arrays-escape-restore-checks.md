# A NumPy array that `StorageWriter` saved escaped the restore's checks and options

A tester of the clients found this. Commit 9c4015d did not have it.

**How it showed.** A restore into an array of another shape or dtype returned, put a new array into the state, and left the program's own unfilled. `cast` and `resize` had no effect.

**Cause.** [The writer stores an array as a plain value](storage-writer-commits-what-cannot-be-loaded.md), as an import does, and plain values are not compared with their places.

**Fix.** The PyTorch Checkpointer compares such an array with the one that it is to fill, and casts, resizes or refuses it by the usual rules. An array in an object's `state_dict()` that does not fit is still given to that object as it was saved, as under DCP. Arrays within a list are part of one plain value, as before.

**A second fix.** The NumPy Checkpointer was refused for such an array, since it does not list the checkpoint before it reads. Its `restore` now lists it after a refusal, asks for those arrays as plain values, and fills them by the same rules (`worker/wholes.py`). To store the array as a tensor again would give a tensor to a `dcp.load` with no template, and to one of an exported folder.

**Tests.** Those with `an_array_that_dcp_saved` in their names, in `tests/integration/torch/test_values_in_place_of_branches.py`.

**Cost.** A NumPy restore that is refused lists the checkpoint first. One that then succeeds reads without sharing between hosts, and each rank reads the whole of such an array.
