# A drain was accepted that left one live domain

Suspected by a tester of the operator's tools, from reading, and shown in the simulator.

**How it showed.** In a store of three domains with one dead, `drain` accepted a live node. A draining node takes no fragments, and a save needs two domains.

**Cause.** The check counted the domains in the store's record, alive or not.

**Fix.** It also refuses a drain that takes the domains that are up and take writes from two to one, and names the other nodes. A dead node can always be drained as before.

**Test.** `test_a_drain_that_would_leave_one_live_domain_is_refused` in `tests/simulation/cases/test_operating_in_trouble.py`.

**Cost.** Such a drain must wait for the dead node or a new one. A node that dies after the drain has begun can still stop saves, until `drain --undo`.
