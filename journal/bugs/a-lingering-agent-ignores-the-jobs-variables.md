# A job's variables are ignored if an agent is still there

An independent tester found it, working from the manual alone.

**How it shows.** A job is stopped, and started again with `SHARDLINE_LOCAL_DIR`. It writes nothing there, and after a reboot resumes from step 3 in place of 43. A larger `SHARDLINE_MEMORY_BUDGET`, or `SHARDLINE_ADDRESS`, has no effect either, though errors advise them.

**Cause.** An agent took its variables once, from the worker that started it, and stays for five minutes after each job or reader.

**Fix.** A worker's first message has its settings. An agent that a worker has started, and through which nobody saves, gives up its address if they differ from its own. The worker then starts another. The old one commits what it holds, and [exits](a-replaced-agent-keeps-the-ports.md). A service agent or a busy one keeps its settings, and the worker warns with the variable, both values and the remedy.

| Option | Why not |
|---|---|
| Change the running agent's folders and budget | Its dead jobs' parts lie in the old folders, and its coordinators listen at the old address. |
| Make the settings part of the agent's address | Every tool that looks for a host's agent would need the job's variables, and the old agent would keep its ports for five minutes. |
| Replace a busy agent too | A rank of its job that joins late would get another agent than its neighbours, and their mirrors would be on one machine. |
| Refuse a job that a busy agent cannot suit | Two jobs on one machine, each with a scratch folder of its own, have always worked. |

**Cost.** The job waits for an agent to start, and its first restore finds no warm cache.

**Test.** `tests/integration/save/test_agent_settings.py`.
