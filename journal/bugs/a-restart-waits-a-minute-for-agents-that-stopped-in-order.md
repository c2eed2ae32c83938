# A restart waits a minute for agents that have stopped in good order

This [has been fixed since](../held-is-known-or-refused.md#a-job-that-is-preempted).

An independent tester found it in a record of jobs in a folder. The release waits 10 s in the same case, since it gives silent holders no more.

**How it shows.** A job that takes snapshots has committed its newest step. Its agents get SIGTERM just as its workers are killed, as in a preemption, and exit with 0. A restart on another host then waits 60 s, and warns that it did not wait for a snapshot, though there was none. It gets the right step. A `flush` meanwhile can raise `NotSavedError`, though all is committed. If the workers die 2 s before the agents are told to stop, the restart takes 0.2 s.

**Cause.** An agent exits as soon as it has nothing left to commit, and the one that hosts the coordinator takes that with it. No leader is then left to record that the launch has ended. The next leader finds a launch that takes snapshots and whose hosts do not answer, and gives them the minute for silent holders.

**Test,** expected to fail. `test_a_restart_does_not_wait_for_agents_that_have_stopped_with_all_committed` in `tests/simulation/cases/test_minute_after_a_stop.py`. In its control the workers die first.

No fix was tried. An agent that stops cannot tell whether its workers will go on under a new agent, so it may not simply record their end.

This is open.
