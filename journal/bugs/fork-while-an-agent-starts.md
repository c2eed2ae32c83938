# A fork while an agent started kept the next one from starting

**How it showed.** A trainer forked just as its worker replaced an agent. When that agent died too, nothing replaced it, and `commit` had no outcome until the child ended (`fork_while_an_agent_starts`). The review of 9c4015d found it.

**Cause.** The child inherited the listening socket, since only the worker's connection was closed in it.

**Fix.** Every socket that a worker makes to find its agent is closed in a forked child. A fork also waits while such a socket is made or closed, and while the agent's shell is started, so that the child cannot keep the pipe that the start waits on.

**Test.** `test_a_child_that_is_forked_while_an_agent_starts_does_not_keep_its_address` in `tests/unit/test_agent_lifetime.py`. The pipe has no test.

**Cost.** A fork may wait some milliseconds.
