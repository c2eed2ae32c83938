# Tests of the Slurm script's own agent

The script's shell loop around `shardline agent --stay`, and its option `AGENTS`, are gone. Each task is [`shardline run`](../outliving-the-notice.md), and workers start their agent.

| Test | What became of it |
|---|---|
| `test_a_slurm_task_replaces_its_agent_and_waits_for_the_last_one` | Its `shardline` was a stand-in that wrote a file on SIGTERM. It now runs the real command, a real worker and a store whose uploads are held up. It still kills the agent, and requires a second one, the task's exit code, and the memory folder. In place of the file, the task must outlive the worker, and step 3 must be committed when it exits. |
| `tests/slurm/preemption.py`, with `AGENTS=job` | Its cases are now called `workers`, and have no agent that stays. The limits and the checks of steps are the same. `is_training` passes over `shardline run`, whose arguments name the example too. |
| `test_agents_that_get_sigterm_commit_the_newest_held_snapshot_first` | It waited until the nodes had no agent. Workers may now start another at once, so it waits until the signalled ones have gone. |

A second reader found the first stricter, and the others as strict. They were read, and not run under Slurm. None now runs an agent that stays for the length of the task, since that option is gone.
