# A server's background task could end unnoticed

**How it showed.** The review of 9c4015d saw a leader that never polled a node again after one unexpected error. Any error that a task did not expect, such as `MemoryError`, had that effect.

**Cause.** `TaskScope.spawn` only logs a task's error.

**Fix.** `TaskScope.keep_running` starts a job again a second after it has raised. It runs the leader's polls and record copies for each node, the coordinators' pings, the settling of an inherited commit, an agent's listeners and its four tasks for each launch, and the metrics server. The other lasting tasks of nodes and coordinators already end their process or their term. A poll that has raised also no longer counts as a node's answer in the check before a commit.

**Test.** `tests/simulation/cases/test_failed_tasks.py`.

**Cost.** None.
