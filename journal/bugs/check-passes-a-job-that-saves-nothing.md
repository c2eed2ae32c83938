# `status --check` passed jobs that saved nothing

**How it showed.** Independent testers found the check at 0, with "0 steps at risk", in three states: a restart of which every save failed, a job that skipped every snapshot while its agent was in a livelock, and a job that could not reach its own coordinator.

**Cause.** It judged only the launch that had last saved, and a restart becomes that only with its first whole save. And it judged only failures. A skip is none, and a job that cannot call reports nothing at all.

**Fix.** A run is as safe as its worst launch that may be alive and can still save. A launch is also at risk in these states:

- It has skipped everything for 20 s, while no commit or mirror was under way. The time runs from one skip to another, so a job that calls rarely is not blamed for its pauses.
- Some or all of its hosts have not called the leader for 20 s.
- The leader has given its hosts up for silent while they had a snapshot. That is in the record, so any machine sees it.

**Cost.** A second job that was started by mistake fails the check while its workers live. A job that is killed with all its agents fails it within a minute, and no longer only once its commits are overdue.

**What stays.** A machine that reaches neither the leader nor the hosts knows only the record. And once its hosts have been silent for a minute, a job that had nothing uncommitted looks like one that was killed.

**Test.** `tests/simulation/cases/test_status_at_risk.py`.
