# A late `async_save` undid a newer step

An independent tester found this.

**How it showed.** A job called `dcp.async_save` for step 10 and then `dcp.save` for step 11. Both succeeded, step 10 became the latest, and retention deleted step 11. With faster staging step 11 was skipped, or each rank skipped another step.

**Cause.** Saves were ordered by when their threads reached the Checkpointer, and each rank had its own order.

**Fix.** Each call gets a number on the program's thread, and a save is refused once a higher number has committed. A rank runs one save at a time, up to its outcome. DCP's coordinator sends out one save's plans at a time, so all ranks have the same order.

Numbering writers as they are made would refuse a last save whose writer was made at the start. So the number is taken again when DCP first asks for `checkpoint_id`, which it does at the call. A verdict in the plans would not reach ranks that use a cached plan. Waiting for a save that is still staging could wait in vain, since a writer is not told when staging fails.

**Tests.** `tests/integration/torch/test_dcp_order.py`.

**Cost.** A save that overlaps another now waits, and keeps its staged copy meanwhile. Without collectives there is no coordinator, so the earlier of two overlapping saves may fail.
