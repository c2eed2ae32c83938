# An agent exited when it lacked a descriptor

**How it showed.** An agent had no free descriptor for 1.5 s as a rescue began. It exited, and a held snapshot went with it (`agent_exits_without_a_descriptor`). The review of 9c4015d found it.

**Cause.** Its loop that tidies up once a second reads /proc/meminfo, and nothing caught an error there.

**Fix.** No error in tidying up ends the agent. It warns, and tries again a second later. A service agent's task that claims the host's usual address outlasts such errors too.

**Test.** `test_an_agent_without_a_free_descriptor_does_not_exit` in `tests/unit/test_agent_lifetime.py`.

**Cost.** None.
