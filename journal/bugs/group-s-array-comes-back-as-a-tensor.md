# A NumPy array in an optimizer's group came back as a tensor

A tester of the clients saw this.

**How it showed.** An option in `param_groups` that was a NumPy array was restored as a tensor with the same values, and nothing said so.

**Cause.** A restore made room for a group's options from the checkpoint alone, which stored arrays and tensors alike.

**Fix.** Such an array is saved with the mark that a lone array of extra state has. Without the mark, it stays an array if the fresh optimizer's option is one.
If an older checkpoint has the option and the fresh optimizer does not, [nothing can tell](older-lone-array-comes-back-as-a-tensor.md), and it is a tensor.

**Test.** `tests/integration/torch/test_torch_resuming.py::test_a_group_s_numpy_array_stays_an_array`.

**Cost.** One more small value for each such array. Earlier versions cannot restore that optimizer by name.
