# `import` committed part of a model

**How it showed.** The review of 9c4015d imported a folder that had only `model-00001-of-00003.safetensors`, and one whose index listed a tensor that no file had. Both were committed.

**Cause.** The import took whatever files there were, and used an index only for its file names.

**Fix.** A folder with no index must have every file that the numbers in their names call for, and one with an index must have every listed tensor that is not excluded. A source with nothing in it is refused.

**Test.** `test_a_folder_that_lacks_a_numbered_file_or_a_listed_tensor_is_refused` and `test_a_source_with_nothing_in_it_is_refused` in `tests/integration/admin/test_transfer_sources.py`.

**Cost.** None. One file of a set can still be imported by its own name.
