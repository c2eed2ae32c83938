# A store of three domains can lose none while a seat moves

This bug is open. A scripted case in the simulator found it.

**How it showed.** An operator drained a voter that had a sibling in its domain. Another domain was lost for good in the milliseconds in which the seat moved, and the store stopped. `recover --force` brought it back with every step.

**Cause.** [A seat moves out and then in](../voters.md), so for a moment there are two voters, and both are needed.

**Why it stays.** To add the sibling first gives four voters with two in one domain, and the loss of that domain then stops the store. A cure needs a change in which both lists vote at once.

**Test.** `test_a_small_store_outlasts_a_domain_while_a_drain_moves_a_seat` in `tests/simulation/cases/test_unsettled_stores.py` is expected to fail.
