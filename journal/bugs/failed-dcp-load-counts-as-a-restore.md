# A `dcp.load` that raised counted as a restore

The review of 9c4015d listed this as beyond any fix.

**How it showed.** A program caught the error of a `load_state_dict` inside `dcp.load`, and started afresh. Its first save was accepted if its step was not below the one that had been read, and retention then deleted the real checkpoints.

**Cause.** DCP calls `load_state_dict` after a reader's last hook, and the process had by then remembered the step as restored.

**Fix.** The reader puts two keys that no state has around the list of keys through which `dcp.load` then goes (`torch/dcp/endings.py`). The lookup of the first takes the restore back, and that of the last counts it.
The program's state is not changed. This depends on a local variable of `dcp.load`. With a release that lacks it, neither key is looked up, so the load counts as it did before and no sound job is refused. The test would then fail.

**Test.** `tests/integration/torch/test_dcp_failed_loads.py`.

**Cost.** None.
