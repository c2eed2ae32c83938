# `prepare` raised while the agent was freeing memory for it

**How it showed.** The review of 9c4015d suspected it, since freeing a warm cache of 19.5 GB takes 7 s. An agent that is paused for 4 s showed it: `prepare` raised `StagingError`.

**Cause.** The worker waited only 3 s for the eviction.

**Fix.** It waits for a minute, or for its `timeout` if that is shorter.

**Test.** `test_it_waits_for_an_agent_that_needs_some_seconds_to_free_that` in `tests/integration/restore/test_warm.py`.

**Cost.** If memory is short and the agent hangs too, `prepare` raises that much later.
