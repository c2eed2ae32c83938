# Readers got `PinExpiredError` after a plain change of leader

**How it showed.** The tester of [the fix for undone pins](undone-pin-gives-ranks-different-steps.md) restarted the coordinator, and let a trainer commit. An evaluator's restore then failed at once if one of its hosts was paused for a few seconds more (`live_readers_fail_after_a_failover`). It failed after a minute if one of its ranks had closed earlier (`reader_fails_after_a_plain_failover`). That fix had caused both.

**Cause.** The minute for unheard ranks counted from when the leader took the launch up. And the record did not say which ranks had closed, so no later leader could hold a muster.

**Fix.** The minute counts from the request. A worker tells its agent when it closes, which a hang-up alone does not show, since it may call again. The leader records such ranks together with their last pins, and a muster does without them.

**Test.** `test_their_minute_counts_from_the_request_however_long_ago_the_leader_changed` and `test_no_leader_waits_for_a_rank_that_has_closed` in `tests/simulation/cases/test_one_answer.py`.

**Cost.** The worker has a new message, `Closed`, and `LaunchMember` a new field. A launch's record has a bit for each rank, written a second after some ranks have closed while others go on. The run's writer does not record it.

## Ranks that were killed, were silent, or closed around the change

**How it showed.** Those ranks were still unheard, so their fellows waited a minute under each new leader, and then raised. The check of the promises on 12cfd57 saw that in seven evaluators. In each, a rank had closed at most 1.2 s before the leader was lost.

**Cause.** The leader could not tell a plain change of leader from a rollback that had undone a pin. And an agent forgot a closed rank once the leader had heard of it, a second before the record did.

**Fix.** An agent now repeats its status until the record says that its ranks have closed (`HostStatusReply.must_repeat`). That covers the case that the check saw.

**Test.** `test_no_leader_waits_for_a_rank_that_has_closed` in `tests/simulation/cases/test_one_answer.py`.

**Cost.** `HostStatusReply` has a new field. An agent keeps a reader's launch for about a second longer if its ranks close before the others.

## What is open

The fellows of a rank that was killed or is silent still wait and raise. That rank may have had a pin that a rollback has undone, and no trace of that is in reach. Each new leader begins the minute anew. The same file has the expected failure.

**A fix was built, and undone.** In b3cfa558 no rank heard of a pin until it was witnessed, or until one witness had been told in memory that it was not. If all witnesses had run without a break and knew of no such pin, a new leader waited for nobody. The expected failure then passed.
A tester of that fix showed three new bugs on real processes, none of which 12cfd57 had:

- Two ranks of one restore got different steps after two rollbacks, since the nodes knew terms only by their numbers (`older_backup_first_gives_ranks_different_steps`).
- The store stopped for good if two of six nodes died and the network was then out for 5 s (`blip_after_two_deaths_stops_the_store`).
- On full disks and slow links, an inherited pin ended every term (`inherited_pin_ends_every_term`).

Each had a likely cure. But that second kind of witness was in the way of every restore, every term's start and every change of the witnesses, and three of its five rules had no test. The old bug is a loud error in a launch that has already lost a rank, so it is the smaller harm.
