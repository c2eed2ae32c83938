# A replaced agent left a held snapshot with one copy

**How it showed.** An agent was killed and replaced. Ten seconds later another host was lost, and with it a snapshot that `status` still called held (`restarted_agent_leaves_one_copy`). The review of 9c4015d found it.

**Cause.** The mirror died with the agent, and the leader never looked at a snapshot again once it had an outcome.

**Fix.** A commit is due as soon as the newest held snapshot has a part with no living mirror, and `status` stops showing it as held. The leader judges by who holds what, so a new leader finds the same. It is an ordinary commit, and no rescue.

**Test.** `test_a_snapshot_whose_mirror_died_with_an_agent_survives_the_loss_of_a_host` and `test_status_does_not_call_a_snapshot_held_that_has_lost_a_mirror` in `tests/simulation/cases/test_second_copies.py`.

**Cost.** An agent's death costs one early commit. Until that is done, or a later snapshot is held, the loss of the host that it was the partner of still loses the snapshot.
