# `dcp.load` planned by one step and read another

**How it showed.** The review of 9c4015d loaded while a failed job's snapshot was being committed. That step had a name which the last commit lacked. A plain load raised "Missing key", and one with `allow_partial_load` left the tensor at zero in silence.

**Cause.** `StorageReader.read_metadata` waited for a rescue only if the run had no such checkpoint, while `read_data` always did.

**Fix.** It always waits. A live job can still commit between the two calls, so `read_data` also compares the names of the step that it has pinned with those of the plan. If the new step has a name that the load would have taken, it raises `UnavailableError` before it fills anything. Other new names do no harm.

**Test.** `tests/integration/torch/test_dcp_planning.py`.

**Cost.** Each rank makes one more request. Beside a live job that takes snapshots, that request waits until the leader has heard from the job's workers, as the restore does.
