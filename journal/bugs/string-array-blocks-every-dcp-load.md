# One array of strings stopped every `dcp.load` of its checkpoint

A tester of the clients found this.

**How it showed.** A load of the model alone raised, since PyTorch has no such dtype.

**Cause.** The reader described every array to DCP as a tensor.

**Fix.** One whose dtype PyTorch lacks is described as a value, and comes back as a NumPy array.

**Test.** `test_an_array_of_strings_stops_no_load_of_dcp_s` in `tests/integration/torch/test_values_in_place_of_branches.py`.

**Cost.** None.
