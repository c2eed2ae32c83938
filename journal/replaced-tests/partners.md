# Tests that changed with the choice of partners

The new rules are that a part goes to its next partner within the same snapshot, and that a host may keep several parts of one ([why](../slow-hosts.md), [racks](../racks.md)).

| Test | What became of it |
|---|---|
| `test_a_partner_that_cannot_be_reached_is_replaced` | It expected one snapshot to be `staged` before the ring turned. With the same fault and timing, all four must now be held. |
| The simulator's check "memory" | It allowed three mirrors on a host. It now allows mirrors of three snapshots, and three arenas for each part that the host has of one snapshot. |
| The simulator's checks "held too soon" and "fifth promise" | They count racks in place of hosts, which is stricter. The second has one new excuse, for a `staged` snapshot that needs a slow host which the restart leaves out. |
| The history checker's endings | One of the three that lost a host now loses a rack of two hosts among three. The checker counts racks where it counted hosts, and a long run must show such a rescue. |
| The history checker's faults | "slow host" is new among them, so a seed's faults are drawn differently. It excuses the loss of no snapshot. |
