# A new leader took an evaluator's old restores for recent ones

> **Replaced in part.** The leader no longer compares counts of other objects' restores, since [tries are ordered](../ordering-tries.md).

**How it showed.** A developer tried [the check for rollbacks](rollback-by-a-reader-mixes-two-tries.md) across a change of leader, in a job in which one rank had once read alone. Three things went wrong.

- That old read cancelled a later rollback, and a step committed with two tries.
- If the ranks evaluated after each save, every save failed with "could mix two tries".
- A snapshot that the old leader had held was refused for the same reason, and was lost with its job.

**Cause.** Restores count from the last sound save, which only the leader knew. A new one counted from the job's start.

**Fix.** Each rank remembers its count at its last four sound saves, and sends those with a save. Until a leader has seen a sound save itself, it counts from the last that they all name.
A rank does not name a snapshot that ended as "staged" after it had restored, since its word may have come late. A snapshot that an earlier leader has held is not judged again, since no mirror can overtake that word.

**Tests.** `tests/simulation/cases/test_tries_after_a_failover.py`. The last test there passed before, and guards against counting from a snapshot that was mixed.

**Cost.** `OtherRestores` has a new field, of about 70 bytes for a rank that has restored apart, and `RestoredSince` carries the whole of it. Nothing stored has changed.
If the ranks name no save in common, the leader counts from the job's start, as it did. That takes a rank that has restored during each of its last four snapshots, with none of them held.
A new leader also does not know [the counts at a save that has failed](second-rollback-mixes-two-tries.md), so for it an evaluation from before that save is one "since the last save", which the README's known issues describe.
