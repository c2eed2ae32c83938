# Tests that changed with the choice of partners

The new rules are that a part goes to its next partner within the same snapshot, and that a host may keep several parts of one ([why](../slow-hosts.md), [racks](../racks.md)).

| Test | What became of it |
|---|---|
| `test_a_partner_that_cannot_be_reached_is_replaced` | It expected one snapshot to be `staged` before the ring turned. With the same fault and timing, all four must now be held. |
| The simulator's check "memory" | It allowed three mirrors on a host. It now allows mirrors of three snapshots, and three arenas for each part that the host has of one snapshot. |
| The simulator's checks "held too soon" and "fifth promise" | They count racks in place of hosts, which is stricter. The second has one new excuse, for a `staged` snapshot that needs a slow host which the restart leaves out. |
| The history checker's endings | One of the three that lost a host now loses a rack of two hosts among three. The checker counts racks where it counted hosts, and a long run must show such a rescue. |
| The history checker's faults | "slow host" is new among them, so a seed's faults are drawn differently. It excuses the loss of no snapshot. |

## The second reader's verdict

The five rows are accepted. The first three are stricter but for the one new excuse, which the fifth promise now states. The bound on memory is what the new rule requires.

**The page left out that the simulator's drill of a slow host was made lighter.** A payload took 10 or 300 s. It now takes 3 or 300 s, and at most 10 s if the drill has saves, no mirrors, earlier trouble or a fault of the leader.
The documents explain the first three cases, in which the slow host may have the only copy. They did not explain the last. I ran nine seeds with 300 s, mirrors and no saves, and in two the restart was not over after 45 s. Neither lost anything.
Both had a new leader and a commit in flight. That is a known issue now, and `test_nor_does_it_wait_under_a_new_leader_for_a_commit_that_needs_the_host` is its expected failure: the restart takes 127 s there, and 1 s under the old leader.
