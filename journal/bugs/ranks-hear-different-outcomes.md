# Ranks hear different outcomes of one snapshot

This is open. If a host is silent for a new leader's first 10 s, its ranks may have heard `held` for a snapshot of which the others hear `staged`.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Rank 0 heard `held`. The leader changed while its host was cut off for 30 s, and rank 1 heard `staged`. No rewind was needed.

**Cause.** Only the silent host knew the old leader's decision, so the new leader made its own.

**Test.** `test_all_ranks_hear_one_outcome_of_a_snapshot_across_a_change_of_leader` in `tests/simulation/cases/test_unshared_outcomes.py`, as a strict expected failure.
