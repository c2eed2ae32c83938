# `dcp.load` gave all ranks one loader's position

An independent tester found this.

**How it showed.** The Checkpointer saved each rank's loader. On the same ranks, `dcp.load` gave all of them the position of rank 0.

**Cause.** The reader read values only by name, and passed over those that each rank stores beside its tree.

**Fix.** The reader prefers the rank's own values, by the rule that the Checkpointer uses.

**Tests.** `test_dcp_gives_each_rank_the_values_that_its_object_saved`.

**Cost.** A load that has plain values also reads the checkpoint's trees.
