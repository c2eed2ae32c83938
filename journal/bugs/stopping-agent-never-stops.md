# An agent that was told to stop stayed, and skipped every snapshot

Found by the simulator's seed 41009800 on 9c4015d.

**How it showed.** No snapshot of a new job was held in 45 s. Each was skipped because an agent was "about to stop".

**Cause.** That agent looked only once a second whether it held anything that could commit. The job also saved at every second step, so each look found a save in flight. That could go on for ten minutes.

**Fix.** The agent looks after each answer of the leader, and so exits right after a save's outcome. The workers then start another.

**Test.** `test_an_agent_that_must_stop_does_so_between_two_saves_of_a_job_that_saves_without_a_pause` in `tests/simulation/cases/test_after_trouble.py`.

**Cost.** None.
