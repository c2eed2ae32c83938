# A restore that kept losing its agent never timed out

This covers `restore_never_times_out` and `restore_loops_at_the_descriptor_limit`, which the review of 9c4015d found.

**How it showed.** With `timeout=10`, a restore went through 25 agents in 55 s with no byte, while each was killed as it began to fetch.
A worker with two free descriptors looped in the same way, since it dropped its connection at each long plan.

**Cause.** Each new agent plans the read again, and `AgentClient.ask` took that for progress.

**Fix.** A read raises `UnavailableError` once it has lost three connections or more, over longer than `timeout`, with no blocks in between. The error names the last loss's cause.
An agent that lives may still plan for longer than `timeout`.

**Tests.** `test_a_restore_times_out_if_it_loses_its_agent_after_every_plan` in `tests/integration/restore/test_shortages.py`. The test before it shows that a restore which does get bytes goes on.

**Cost.** None. The call can outlast `timeout` by the lives of three agents.
