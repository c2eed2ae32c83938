# After a refused `dcp.save`, later saves lacked the state's new entries

A tester of the fixes to programs found this, as `refused_save_leaves_a_stale_plan`.

**How it showed.** With cached plans and `overwrite=False`, the state gained a key and that save was refused. Later steps committed without the key.

**Cause.** The writer raised in `prepare_global_plan`, when DCP's coordinator had cached the new plan and the ranks had not.

**Fix.** The coordinator looks for the step in `prepare_local_plan`, before any cache changes, as DCP's own writer does.

**Test.** `tests/integration/torch/test_dcp_writer.py::test_a_refused_save_leaves_no_cached_plan_that_lacks_a_new_entry`.

**Cost.** None.
