# A drain gives up a margin that came from a duplicate (open)

**How it showed.** A reading of the code suggested it, and the test below showed it. Stripes of 2+1 lay in two domains, and could lose either only because one fragment was in both. After the drain of that copy's node they could lose neither, though its domain had an empty disk. Nothing is lost, and `ls` shows the true margin.

**Cause.** A drain moves what a stripe needs for its full width, and a duplicate is no part of that. It matters only where a stripe is wider than the store has domains.

**Why it is open.** The drain cannot simply wait until the margin would stay. Its own copies make the very same duplicates, so ordinary drains of such a store would never end. A fix has to copy the duplicate where there is a place, and let the node go where there is none. That was not tried.

**Test.** `test_a_drain_moves_a_duplicate_that_gives_a_margin` in `tests/simulation/cases/test_drain.py`, which is expected to fail.
