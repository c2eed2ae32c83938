# `dcp.load` gave up after 30 s of an outage

**How it showed.** A tester began a load during an outage of 35 s. It raised, where `Checkpointer.restore` waited and went on.

**Cause.** `StorageReader.read_metadata` asked once, with at most 30 s of patience, whatever its `timeout` was.

**Fix.** It tries again until `timeout` is over. Each try still has 30 s, since that also sets how soon a silent coordinator is passed over.

**Test.** `test_a_load_waits_out_an_outage_for_its_timeout` in `tests/integration/torch/test_dcp_planning.py`.

**Cost.** A load from a store that is down takes its whole `timeout` to fail. DCP still turns any error of the listing into its own `CheckpointException`.
