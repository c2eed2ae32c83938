# A snapshot was called staged after a restart had passed it over

The history checker found it on 68592f9c, in one of six stores with failure domains.

**How it showed.** A job with `mirror=False` lost a rank just after a snapshot, while an agent and then the leader were paused. A restart went on from the step before. The surviving ranks still heard `staged`, and a later restore passed that step over with no warning.

**Cause.** A restart gives up the snapshots that have no outcome yet. The leader looked for that only before it planned a snapshot and compared its copies, and both can take a while. The record does not show the leader's order of events, but a scripted story with a slow comparison ends in the same way.

**Fix.** The leader looks again just before it calls the snapshot staged. The ranks now hear `failed`.

**Test.** `test_no_rank_is_promised_a_snapshot_that_a_restart_has_passed_over_during_its_checks`. The race has not been repeated on real processes.
