# A job that had closed its Checkpointer still held up `rm --all`

An independent tester found this in [an earlier fix](rm-all-misses-a-dcp-job.md). No release had it.

**How it showed.** A process called `dcp.load`, saved through a Checkpointer and closed that. `rm --all` was refused until the process exited.

**Cause.** Only `dcp.save` ended the launch that stands for a job between its load and its first save.

**Fix.** A PyTorch Checkpointer that may save ends it too, once its own launch has joined.

**Test.** `test_a_job_that_has_loaded_ends_when_its_checkpointer_closes` in `tests/integration/torch/test_dcp_and_rm.py`.

**Cost.** There is none.
