# A restarted agent bound its job to the wrong store

Found by an independent tester.

**How it showed.** An agent restarted while another store was in the mount point. With the mount back, its job never committed again.

**Cause.** Only the dead agent knew the store's id. The new one kept the first that it saw.

**Fix.** It keeps the id of a store only if that store's records name the launch.

**Test.** `test_an_agent_that_restarts_beside_a_stand_in_commits_to_the_real_store` in `tests/simulation/cases/test_stand_ins.py`.

**Cost.** One more small read when an agent restarts. A reader's restarted agent keeps no id.

**Open.** Until the real store is back, the new agent says that the launch is forgotten, so a save fails where it should wait. The test has that as an expected failure. The id would have to be kept with the worker and with each held part.
