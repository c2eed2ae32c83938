# `dcp.load` passed over a list of NumPy arrays that the Checkpointer had saved

A reader of the fixes suspected this, and its test confirmed it.

**How it showed.** The load raised for a missing key. With `allow_partial_load` it returned, and the list had None in place of each array.

**Cause.** DCP asks for such a list by one name, and the Checkpointer saves each item under its own.

**Fix.** The reader lists the one name too, reads the items, and gives DCP the list at its saved length.

**Test.** `test_dcp_loads_a_list_of_arrays_that_the_checkpointer_saved` in `tests/integration/torch/test_values_in_place_of_branches.py`.

**Cost.** None. The fresh list must hold an array, since the checkpoint does not tell arrays from tensors.
