# A copy into a folder ended a dead job's held snapshot

**Who found it.** An independent tester, on real processes.

**How it showed.** Step 50 was held by agents that were paused, and one of them had led. `copy --step 20` waited a minute and succeeded, and the restart got step 20 with no warning.

**Cause.** The refusal went only by the launches that the verb's coordinator watched, and by those that a leader had recorded as ended.

**Fix.** It goes through all launches of the record. One that this coordinator does not watch counts as unheard, as it would under a new leader on servers.

**Test.** `tests/simulation/cases/test_verbs_that_cost_a_snapshot.py`.

**Cost.** If a job that took snapshots was killed with all its agents, such a copy needs a `rewind` first.
