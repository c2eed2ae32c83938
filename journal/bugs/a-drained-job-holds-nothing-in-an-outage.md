# A job that had outlived its agents held no snapshots in an outage

**Who found it.** An independent tester, on real processes.

**How it showed.** All agents were restarted with SIGTERM under a live job, and the nodes paused before its next snapshot. Three snapshots got no outcome, and the fourth was skipped.

**Cause.** The agents' last commit [recorded that nothing was left](reclaimed-hosts-cost-a-minute.md). Only the next snapshot took that back, and the write had to wait for the store.

**Fix.** The leader takes it back as soon as new agents speak for all the workers.

**Test.** `test_a_job_that_has_gone_on_with_new_agents_holds_snapshots_in_an_outage` in `tests/simulation/cases/test_reclaimed_hosts.py`.

**Cost.** None, since the same write only comes sooner.

**What is left.** An outage that begins between that commit and the new agents' first calls still has this effect, which the same test shows as an expected failure. No held snapshot is lost by it. Saying `held` without the write would let the next leader give that snapshot up after 10 s. Not recording anything would bring back a minute's wait and a false warning after each orderly preemption that also takes the leader, as it does in a folder or a bucket.
