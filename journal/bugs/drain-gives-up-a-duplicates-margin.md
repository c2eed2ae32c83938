# A drain gave up a margin that came from a duplicate

**How it showed.** A reading of the code suggested it, and the first test below showed it. Stripes of 2+1 lay in two domains, and could lose either only because one fragment was in both. After the drain of that copy's node they could lose neither, though its domain had an empty disk.

**Cause.** A drain moved what a stripe needs for its full width, and a duplicate is no part of that. It matters only where a stripe is wider than the store has domains.

**Fix.** `duplicates_to_move` finds the duplicates on draining nodes without which a whole segment would lose its margin, and gives each a node of the same domain. Repair makes those copies, and the drain waits for them. If the domain has no other node that can take one, the drain ends as before. It cannot simply wait until the margin would stay, because its own copies make such duplicates too.

**Test.** `test_a_drain_moves_a_duplicate_that_gives_a_margin` and `test_a_drain_does_not_wait_for_a_duplicate_that_has_no_place_in_its_domain`, in `tests/simulation/cases/test_drain.py`.

**Cost.** In such a store a drain may copy a fragment twice.
