# A read within a `state_dict` made `dcp.load` loop for ever

Found by a tester of [the fix that caused it](failed-dcp-load-counts-as-a-restore.md) (`nested_read_loops_dcp_load_for_ever`).

**How it showed.** An object called `dcp.load_state_dict` in its `state_dict`, to size itself. The `dcp.load` around it called that object again and again. Also, any load raised if the program had replaced `dcp.load` with a `functools.partial`.

**Cause.** The reader took the nearest `dcp.load` on the stack for its own, and put a key at the front of the list through which that was just going. It found the frame by the code of whatever `dcp.load` then named.

**Fix.** The reader touches the list only if that `load` has itself called this read. It finds frames by their module and name.

**Test.** `test_a_load_ends_though_an_object_reads_within_it_or_the_program_has_wrapped_it` in `tests/integration/torch/test_dcp_failed_loads.py`.

**Cost.** None.
