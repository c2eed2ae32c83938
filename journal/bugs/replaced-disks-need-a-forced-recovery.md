# Replaced disks stop a store until `recover --force`

This is open. One old and one empty disk among three voters, or one lost disk in a store of two domains, can stop the store until `recover --force`.

**Who found it.** The simulator, with seed 55000152.

**How it showed.** All servers had been up for a minute, and no save committed.

**Cause.** No majority of the voters [knows the last leader](../replaced-tests/a-forgotten-term.md), and an emptied voter needs a majority to catch up.

**Test.** `test_three_voters_serve_again_after_one_gets_an_old_disk_and_another_an_empty_one` and `test_a_store_serves_again_after_one_disk_has_been_replaced` in `tests/simulation/cases/test_needless_waits.py`, as strict expected failures.
