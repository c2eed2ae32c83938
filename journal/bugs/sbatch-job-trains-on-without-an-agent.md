# The Slurm recipe never replaced a dead agent

> **Replaced in part.** [`shardline run`](../outliving-the-notice.md#shardline-run) has replaced the recipe's own agent.

**How it showed.** With `AGENTS=job`, a job whose agent was killed trained on for thousands of steps with nothing safe. So did a second job on a node once the first, whose agent it used, had ended (`sbatch_job_trains_on_without_an_agent`). The review of 9c4015d found it.

**Cause.** deploy/slurm.sbatch started one agent, never looked at it again, and forbade the workers to start another.

**Fix.** Each task starts its agent again three seconds after it has exited, and passes SIGTERM on to the present one.

**Test.** `test_a_slurm_task_replaces_its_agent_and_waits_for_the_last_one` in `tests/integration/admin/test_recipes.py`.

**Cost.** While a job uses a neighbour's agent, its own says every few seconds that the host has one already.
