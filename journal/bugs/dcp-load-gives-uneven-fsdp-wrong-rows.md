# `dcp.load` gave FSDP over uneven tensor parallelism the wrong rows

A tester of the fixes to programs found this, as `dcp_load_gives_uneven_fsdp_wrong_rows`.

**How it showed.** With 50,257 rows on DP 4 x TP 2, `dcp.load` returned, and the last rank's rows were off by one.

**Cause.** DCP plans a wrong offset for that rank. The reader refused only a rank with several boxes, and since the fix in fsdp-over-uneven-tensor-parallel.md this rank has one.

**Fix.** The reader compares the box that a rank holds with the one that DCP plans for, and refuses any difference by name.

**Test.** `tests/integration/torch/test_torch_resuming.py::test_dcp_load_refuses_rows_that_dcp_misplaces`.

**Cost.** Such a layout loads only through the Checkpointer, as DCP's own reader fails on it too.
