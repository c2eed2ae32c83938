# A dead job's snapshot commits behind its restart

This bug is open.

**Who found it.** An independent tester.

**How it showed.** An agent paused for 3 s while all ranks staged a snapshot of step 20 and died. The restart got step 10 with no warning, and step 20 then became the latest. No rank had heard an outcome of step 20.

**Cause.** A restore waits for saves in flight and for whole snapshots. A snapshot that still lacks a host's report is neither.

**Why it is open.** The leader cannot tell a paused agent from a lost host. A lost host often leaves just such a snapshot, so waiting as for a save would add 10 s to those restarts. A cure to try is for a restart that goes on to bar the dead job's partial snapshots. The bar must be in the record to outlast the leader, and must spare a job that is only paused.

**Test.** `test_no_step_commits_behind_a_restart_because_an_agent_has_paused` in `tests/simulation/cases/test_snapshots_left_behind.py` is expected to fail.
