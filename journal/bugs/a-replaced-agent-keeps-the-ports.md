# A replaced agent keeps the ports, and the restart holds no snapshot

An independent tester found it on real processes. The [fix for ignored variables](a-lingering-agent-ignores-the-jobs-variables.md) had caused it.

**How it shows.** `SHARDLINE_PEER_PORTS` has three ports, and a job restarts with another budget while the old coordinator is still up. Its snapshots are only staged from then on.

**Cause.** The old agent gave up only the workers' socket. It stayed for its readers, and for its coordinator, which the new job had joined.

**Fix.** An agent that a job has replaced exits once its dead jobs are over and the new agent answers. Its readers connect to that one, and the run gets a new leader. An agent that a reader has replaced still keeps its readers, or two with different settings would replace each other's agents for ever.

**Cost.** One takeover, and a reader's restore that is under way begins again. Until the dead job's last commit has ended, the new agent may still lack a port.

**Test.** `test_a_reader_moves_to_the_job_s_agent_and_does_not_decide_a_job_s_settings` in `tests/integration/save/test_agent_settings.py`.
