# A stranger passed for etcd while all members were down

**How it showed.** A coordinator that started while no real member answered believed whatever listened on a member's port, which could then forge the catalog. That broke P102. The author of [the gate's proofs](stranger-on-a-port.md) found it.

**Cause.** A coordinator guessed from the answers whether its etcd had gates, and an impostor looks just like an etcd that the operator has started. No guess can tell them apart.

**Fix.** The coordinator demands a gate's proof unless it has `--own-etcd`, and the guessing is gone. Its log and `status` name the option when they meet an etcd without a gate. TLS makes no exception, since jobs often have certificates from the same authority.

**Tests.** `test_a_stranger_is_not_taken_for_the_catalog_while_all_members_are_down`, which was an expected failure, and `test_a_coordinator_says_how_to_use_an_etcd_without_a_gate`, both in `tests/integration/security/test_in_the_middle.py`.
The tests and the simulator that use an etcd without a gate now say so, and their assertions are unchanged.

**Cost.** A store on an etcd of the operator's own must add the option when it upgrades, and does not serve until then. Only TLS protects such an etcd, as before.
