# `planner_data` split names at every dot

An independent tester found this.

**How it showed.** `StorageReader.read_metadata()` gave `('model', 'fc', 'weight')` where DCP's own reader gives `('model', 'fc.weight')`.

**Cause.** A listing has only dotted names.

**Fix.** Outside a load, the paths are read from the step's tree when they are first looked at.

**Test.** `test_the_metadata_has_the_paths_that_dcp_s_own_has` in `tests/integration/torch/test_dcp_writer.py`.

**Cost.** That look takes a read-only launch, and `planner_data` is a mapping but no `dict`. If the step has been retired by then, the names are split as before.
