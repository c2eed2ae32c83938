# A restart of a finished torchtitan job wrote over its whole final weights

A tester of the fixes to programs suspected this, and its test confirmed it.

**How it showed.** A second start of a finished job wrote the final weights again in place, so a kill then would have damaged them.

**Cause.** The restart could not tell whole weights of its last commit from partial or older ones.

**Fix.** Once the weights are written, rank 0 puts a receipt beside them that names the commit, the form and each file's size and time. A restart writes them only if the receipt is absent or does not fit.

**Test.** `tests/trainers/test_torchtitan_restarts.py::test_a_restart_of_a_finished_job_writes_its_final_weights_only_if_they_are_not_whole`.

**Cost.** The folder has one more file, `.shardline-whole`. Weights that have no receipt, as in a folder that is not a local path, are still written again. The store keeps the step in any case.
