# An agent's internal error lost two snapshots

**How it showed.** An agent met an unexpected error while the leader's answers were being lost. It failed the newest snapshot, for which the leader had just released the held one, and the restart got the last commit (`internal_error_drops_both_snapshots`). The review of 9c4015d found it.

**Cause.** Two callers end saves without the leader, and only one of them spared a snapshot that the leader may count on.

**Fix.** `HostSaves.give_up_unreported` itself spares such a snapshot, whoever calls it.

**Test.** `test_an_internal_error_spares_a_snapshot_for_which_the_leader_has_released_the_one_before` in `tests/simulation/cases/test_second_copies.py`.

**Cost.** That snapshot has no outcome until the agent hears the leader again, as in an outage. Later ones still fail at once with the error.
