# Readers got `PinExpiredError` after a plain change of leader

**How it showed.** The tester of [the fix for undone pins](bug-undone-pin-gives-ranks-different-steps.md) restarted the coordinator, and let a trainer commit. An evaluator's restore then failed at once if one of its hosts was paused for a few seconds more (`live_readers_fail_after_a_failover`). It failed after a minute if one of its ranks had closed earlier (`reader_fails_after_a_plain_failover`). That fix had caused both.

**Cause.** The minute for unheard ranks counted from when the leader took the launch up. And the record did not say which ranks had closed, so no later leader could hold a muster.

**Fix.** The minute counts from the request. A worker tells its agent when it closes, which a hang-up alone does not show, since it may call again. The leader records such ranks together with their last pins, and a muster does without them.

**Test.** `test_their_minute_counts_from_the_request_however_long_ago_the_leader_changed` and `test_no_leader_waits_for_a_rank_that_has_closed` in `tests/simulation/cases/test_one_answer.py`.

**Cost.** The worker has a new message, `Closed`, and `LaunchMember` a new field. A launch's record has a bit for each rank, written a second after some ranks have closed while others go on. The run's writer does not record it.

**What is open.** A rank that was killed, that stays silent for a minute, or that closed during the change of leader is still unheard, and the others get `PinExpiredError`. It may have had a pin that a rollback has undone, and no trace of that is in reach. Different steps in one restore are worse than an error after which a new launch works, so the rule stays. The same file has the expected failure.

Two ways out were weighed, and neither was built. A pin that has missed the witnesses could wait until every rank's host knows of it, but then a restore on full disks would wait for a silent rank, which it does not now.
Or the leader could tell the nodes of each pin, and a successor could trust enough nodes that have run ever since and know of none that its catalog lacks. That should work, but it adds a second kind of witness, for an error that is loud and strikes only a launch which has already lost a rank.
