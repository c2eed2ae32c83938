# The recipes let a scheduler end an agent before its commit

**How it showed.** The review of 9c4015d suspected both cases. They are judged by reading, and neither was run.

**Cause.** The DaemonSet had no priority, so any pod with one could preempt it, and the kubelet could evict it before the trainers. And many sites' Slurm epilogs send SIGKILL to all processes of the job's user, which include the agent.
The fifth promise does not cover the death of all agents, but the guide said that nothing need be done under Slurm.

**Fix.** The example has a `PriorityClass` with the highest value that a user may give. The guide has the epilog stop the agent's unit first, which commits the snapshot.
That second part is only a recipe. An agent must have its workers' user id, and no code outlives SIGKILL, so a site that keeps such an epilog as it is resumes from the last commit.

**Tests.** `tests/unit/test_kubernetes_example.py` reads the example. `test_agents_that_get_sigterm_commit_the_newest_held_snapshot_first` in `make slurm` has the signal that the recipe relies on, but no epilog.

**Cost.** Applying the example needs the right to create a `PriorityClass`.
