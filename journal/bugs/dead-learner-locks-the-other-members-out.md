# A member that died while it rejoined kept every later one from rejoining

**How it showed.** A tester of the operator's tools killed one of five etcd members while it was a learner, and then restarted two others in turn. Each gave up its vote, deleted its directory and never came back. The next loss stopped the store, though three of five members ran. Commit 9c4015d has it too.

**Cause.** etcd takes one learner at a time, and nobody removed a dead one. A member resigned before it knew whether it could be added again.

**Fix.** A member keeps its vote and its directory while another is a learner. If that one has not run for 10 s, the member removes it, which is safe because a learner has no vote. A learner that was only slow or paused asks again.

**Test.** `test_a_learner_that_has_died_does_not_keep_the_other_members_from_rejoining` in `tests/integration/etcd/test_etcd_comebacks.py`.

**Cost.** Such a rejoin takes 10 s longer than others do.
