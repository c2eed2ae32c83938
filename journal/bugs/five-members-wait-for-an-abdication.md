# Three of five etcd members waited for ever

**How it showed.** A tester of the fixes to the catalog killed two of five members while they rejoined, and restarted a third. All three stayed out, and the store served on two.

**Cause.** The rules counted a majority of the `--member` list, and etcd one of its present voters. The third member waited for a leader to step down that had two of its three voters.

**Fix.** A member also rejoins if one that leads lists so few voters that the running members are a majority of them. As before, it gives up its directory only once a write has committed without it.

**Tests.** `test_three_of_five_rejoin_a_leader_that_has_a_majority_of_the_voters_that_are_left` and `test_only_a_leader_with_a_majority_of_its_voters_is_joined` in `tests/integration/etcd/test_etcd_comebacks.py`.

**Cost.** Such a cluster may have only two voters until the first of the three has caught up.
