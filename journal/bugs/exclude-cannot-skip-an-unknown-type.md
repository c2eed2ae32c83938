# `--exclude` could not leave out a tensor of an unknown type

**How it showed.** The review of 9c4015d excluded a safetensors tensor of type F4, and the import still failed on it.

**Cause.** Types were checked before the patterns were applied.

**Fix.** The patterns are applied first.

**Test.** `test_a_tensor_of_an_unknown_type_can_be_excluded` in `tests/integration/admin/test_transfer_sources.py`.

**Cost.** None.
