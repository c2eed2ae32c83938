# The recipes let a scheduler end an agent before its commit

**How it showed.** The review of 9c4015d suspected both cases. They are judged by reading, and neither was run.

**Cause.** The DaemonSet had no priority, so any pod with one could preempt it, and the kubelet could evict it before the trainers. And many sites' Slurm epilogs send SIGKILL to all processes of the job's user, which include the agent.
The fifth promise does not cover the death of all agents, but the guide said that nothing need be done under Slurm.

**Fix.** The example has a `PriorityClass` with the highest value that a user may give. The guide has the epilog stop the agent's unit first, which commits the snapshot.
That second part is only a recipe. An agent must have its workers' user id, and no code outlives SIGKILL, so a site that keeps such an epilog as it is resumes from the last commit.

**Tests.** `tests/unit/test_kubernetes_example.py` reads the example, and fails on the one from before the fix. `tests/simulation/cases/test_epilog.py` stops the agents as the recipe does, and has the expected failure for an epilog that only kills them.
`test_agents_that_get_sigterm_commit_the_newest_held_snapshot_first` in `make slurm` has the signal that the recipe relies on, but no epilog.

**Cost.** Applying the example needs the right to create a `PriorityClass`.

## What is left

Once the workers are dead, only the agents have the snapshot's memory, and the kernel frees it with them. No change to the agent can help, since it gets no warning of SIGKILL.
Something that the epilog spares would have to hold the arenas, such as systemd's store of descriptors, and a new agent would have to take a launch over from it with no workers to ask. That is a new feature, and was not tried.
