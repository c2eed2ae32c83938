# Readers got `PinExpiredError` after a plain change of leader

**How it showed.** The tester of [the fix for undone pins](bug-undone-pin-gives-ranks-different-steps.md) restarted the coordinator, and let a trainer commit. An evaluator's restore then failed at once if one of its hosts was paused for a few seconds more (`live_readers_fail_after_a_failover`). It failed after a minute if one of its ranks had closed earlier (`reader_fails_after_a_plain_failover`). That fix had caused both.

**Cause.** The minute for unheard ranks counted from when the leader took the launch up. And the record did not say which ranks had closed, so no later leader could hold a muster.

**Fix.** The minute counts from the request. A worker tells its agent when it closes, which a hang-up alone does not show, since it may call again. The leader records such ranks together with their last pins, and a muster does without them.

**Test.** `test_their_minute_counts_from_the_request_however_long_ago_the_leader_changed` and `test_no_leader_waits_for_a_rank_that_has_closed` in `tests/simulation/cases/test_one_answer.py`.

**Cost.** The worker has a new message, `Closed`, and `LaunchMember` a new field. A launch's record has a bit for each rank, written a second after some ranks have closed while others go on. The run's writer does not record it.

## Ranks that were killed, were silent, or closed around the change

**How it showed.** Those ranks were still unheard, so their fellows waited a minute under each new leader, and then raised. The check of the promises on 12cfd57 saw that in seven evaluators. In each, a rank had closed at most 1.2 s before the leader was lost.

**Cause.** The leader could not tell a plain change of leader from a rollback that had undone a pin. And an agent forgot a closed rank once the leader had heard of it, a second before the record did.

**Fix.** An agent now repeats its status until the record says that its ranks have closed (`HostStatusReply.must_repeat`). For all other ranks, the nodes *vouch* that no pin was undone:

1. No rank of a launch of several hears of a pin before `Records.secure_pins` has returned. Either the pin is witnessed as a commit is, so that its rollback would be noticed, or at least one witness has been told that a pin of this term is not. The node keeps that in memory, so it works on a full disk. A new leader does the same for the pins that it inherits.
2. Polls name the leader's term. A node vouches only for an unbroken row of terms that have polled its present process, and of which none has told it so. A restart therefore makes it vouch for less, and never for more.
3. If *every* witness vouches for all terms since the launch's muster, the record lacks no pin, and that counts as a new muster. Otherwise the leader waits for the ranks as before.
4. A witness that leaves the quorum may be the only one that was told. So another is first told to stop vouching for earlier terms.
5. The leader holds a second roll call after it has written the pin, since a leader that began on a copy of the catalog just before would not have seen it.

**Test.** In `tests/simulation/cases/test_one_answer.py`, `test_a_rank_gets_the_latest_step_after_a_plain_change_of_leader_though_its_fellow_is_silent_for_good` and `test_no_leader_waits_for_a_rank_that_has_closed` fail without the fix. The tests of undone pins fail without rule 1 or 2. Rules 4 and 5, and the inherited pins of rule 1, rest on the argument alone.
The tests of the minute's wait now restart a node with the leader, since nothing waits otherwise. What they assert is the same.

**Cost.** `PollNode` and `NodeReport` have two new fields each, and `HostStatusReply` one. No record has changed. A restore of several ranks takes one more round trip to the nodes, and needs one witness that answers. On full disks, the first of a term takes half a second longer.
An agent keeps a reader's launch for about a second longer if its ranks close before the others.

## What is open

The fellows of a rank that was killed or is silent still wait and raise if the witnesses cannot vouch. That is so if one of them is down, or has restarted or left the quorum in a later term than the launch's last restore, or if a pin of any run has missed the witnesses since the term of that restore began.
Restores must work with a single witness, so that one may be all that knew of an undone pin. Tolerating its loss would mean refusing those restores. Different steps in one restore are worse than an error after which a new launch works, so the rule stays.
Each new leader still begins the minute anew. The expected failure is `test_it_also_does_if_a_node_has_restarted_with_the_leader`.
