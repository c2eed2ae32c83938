# Ranks wait for an outcome that only a lost host has heard

This is open. If the leader dies, and only a host that is then lost has heard that a snapshot failed, the other ranks wait for it until `save_deadline` or the restart.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Rank 1 had no outcome after five minutes.

**Cause.** Nobody is left who can tell the new leader of the failure.

**Test.** `test_a_rank_soon_hears_of_a_failure_that_only_a_lost_host_was_told` in `tests/simulation/cases/test_unshared_outcomes.py`, as a strict expected failure.
