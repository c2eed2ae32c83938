# The deletion of a duplicate took a margin to 0

**How it showed.** After nodes had changed domains, 2+1 lay in two domains and owed its margin to a duplicate. The collector deleted it (`deleting_a_duplicate_lowers_the_margin`). The review of 9c4015d found it.

**Cause.** `find_duplicates` asked only whether the other copies were well placed, which allows two in a domain if a stripe is wider than the store has domains.

**Fix.** It also compares the segment's margin with and without the copy. A drain still asks only for the full width, so in such a store an operator who drains the node with that copy gives up the margin.

**Test.** `test_a_duplicate_that_gives_a_margin_stays` in `tests/simulation/cases/test_drain.py`.

**Cost.** Such a duplicate takes room until its step is retired, or the store has enough domains.
