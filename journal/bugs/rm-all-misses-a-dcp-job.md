# `rm --all` removes the run of a live job that uses DCP

This is open. `rm --all` does not see a job between its `dcp.load` and its first `dcp.save`, and removes its checkpoints.

**Who found it.** A developer, while testing a caveat in the manual.

**How it showed.** A process loaded step 1 through `StorageReader` and lived on, and `rm --all` removed that step. After a save through `StorageWriter`, the command was refused.

**Cause.** The writer keeps its launch between saves, but has none before the first.

**Test.** `test_rm_all_spares_the_run_of_a_live_job` in `tests/integration/torch/test_dcp_and_rm.py`, as a strict expected failure.
