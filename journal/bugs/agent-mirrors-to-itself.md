# A host mirrored to itself, and the snapshot was "held"

**How it showed.** Behind a tunnel or NAT, two hosts announced the same address. Each sent its mirror to itself, and the loss of one host lost a held snapshot (`agent_mirrors_to_itself`). The review of 9c4015d found it.

**Cause.** An address did not say which agent was meant.

**Fix.** An agent's address carries a random name, and the handshake refuses any other agent. That came with the fix for strangers on an old agent's port. The mirror now fails with a warning, and the snapshot is `staged`.

**Test.** `test_a_host_that_reaches_itself_at_its_partner_s_address_holds_no_mirror` in `tests/simulation/cases/test_second_copies.py`. It fails once the name is taken out of the address.

**Cost.** None beyond that of the handshake.
