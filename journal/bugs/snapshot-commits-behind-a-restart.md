# A dead job's snapshot commits behind its restart

**Who found it.** An independent tester.

**How it showed.** An agent paused for 3 s while all ranks staged a snapshot of step 20 and died. The restart got step 10 with no warning, and step 20 then became the latest. No rank had heard an outcome of step 20.

**Cause.** A restore waits for saves in flight and for whole snapshots. A snapshot that still lacks a host's report is neither.

**Fix.** When a restart's wait for a job that has lost a rank is over, the leader fails that job's snapshots which are not whole. The hosts that it hears drop their parts, so no later leader can complete them, and the record needs no change. One that an earlier leader may have called held is spared.

Waiting as for a save would add 10 s to the restart after a lost host, which often leaves just such a snapshot.

**Test.** `test_no_step_commits_behind_a_restart_because_an_agent_has_paused` in `tests/simulation/cases/test_snapshots_left_behind.py`.

**Cost.** That step is trained again, as it was before.

**What is left.** If no agent has told the leader of a death, as when all are paused for over 10 s, the job may only be paused itself, and nothing is failed. Nor is anything failed by a restore that returns a `"held"` step before its wait is over.
