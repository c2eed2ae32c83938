# An agent took over its worker's blocked signals, and could not start if standard input was closed

**How it showed.** A tester of the clients ran a trainer that blocks SIGTERM in order to poll for it. Its agent then ignored SIGTERM too, and committed no snapshot at a preemption. In a trainer with a closed standard input, the constructor waited for all of its `timeout`. Commit 9c4015d has both.

**Cause.** A child inherits the mask of signals. And the agent's listener got the free number 0, which the start of the agent then replaced with /dev/null.

**Fix.** The agent clears its mask once it handles SIGTERM. The worker passes a copy of the listener with a number above 2.

**Test.** `test_an_agent_does_not_suffer_from_the_quirks_of_the_worker_that_starts_it` in `tests/integration/save/test_agent_process.py`.

**Cost.** None.
