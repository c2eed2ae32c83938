# Ranks waited for an outcome that only a lost host had heard

> **Replaced in part.** A new leader no longer decides anew after a minute, and [tells no outcome that is in doubt](../held-only-when-known.md).

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** The leader died, and only a host that was then lost had heard that a snapshot failed. Rank 1 had no outcome after five minutes.

**Cause.** Nobody was left who could tell the new leader of the failure, so it waited for the missing rank until `save_deadline`.

**Fix.** When its [wait for unheard hosts](ranks-hear-different-outcomes.md) ends after 60 s, a new leader fails the snapshots that began before its term, that lack a rank of such a host, and that no host knows to be whole. None of them can have been held, since a host learns that a snapshot is whole before it mirrors its part.

**Test.** `test_a_rank_soon_hears_of_a_failure_that_only_a_lost_host_was_told` in `tests/simulation/cases/test_unshared_outcomes.py`.

**Cost.** If the host returns after more than a minute, that snapshot has failed, where it could have been held until its deadline. If that host alone had learnt that it was whole, its ranks hear `staged`. Saves still wait until their deadline.
