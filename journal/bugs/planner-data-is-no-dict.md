# The paths in the metadata of a `StorageReader` are no dict

Found by an independent tester.

**How it showed.** `json.dumps`, `copy()` and `|` raised for `read_metadata().planner_data`. They work with the release, and with the reader of DCP.

**Cause.** Outside a load, the reader returns `LaterPaths` from `torch/dcp/paths.py`, which is only a `MutableMapping`.

**Test.** `tests/integration/torch/test_dcp_metadata.py` has an expected failure.

This is open.
