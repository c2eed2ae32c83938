# `import` took either of two models in a folder

**How it showed.** The review of 9c4015d put two indexes in one folder. The import committed the one that the file system listed first.

**Cause.** It took the first match of a glob.

**Fix.** A folder with two indexes, or with an index and a `model.safetensors` that is not part of it, is refused. The error asks for the file to import.

**Test.** `test_a_folder_with_two_models_is_refused_until_one_is_named` in `tests/integration/admin/test_transfer_sources.py`.

**Cost.** For such a folder, the command must name the index or the file.
