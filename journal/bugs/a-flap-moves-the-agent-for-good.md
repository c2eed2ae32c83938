# An address that is gone for a moment moves the agent to a private bridge for good

An independent tester found it on real processes. The [fix for a changed address](a-change-of-address-stops-the-job.md) had caused it.

**How it shows.** A host with docker0 loses its main address for 4 s, and gets the same one back. Its agent listens on 172.17.0.1 from then on, and no snapshot is held again.

**Cause.** With the default route gone the agent took any interface, and it kept every address that still worked.

**Fix.** An address that only stands in is left as soon as the agent would choose the one that it had first, or one with a default route. That also moves an agent which has started before the default route. One that has had the default route is kept when that passes to a new interface, as to a VPN.

**Cost.** A flap on the leader's host costs up to two takeovers. An agent that is not on its first address, or whose address has never had a default route, lists the interfaces once a second for each listener.

**Test.** `test_an_address_that_stands_in_is_left_for_a_better_one_and_no_other_is` in `tests/unit/test_host_access.py`.
