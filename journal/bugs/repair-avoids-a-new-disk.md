# Repair avoided a new disk that had yet to take the term

An older test found this, once an emptied disk had begun to wait for a witness.

**How it showed.** The disk was up, but refused repair's first jobs. Repair then avoided it for 30 s, and put its fragments on other nodes.

**Fix.** A failure does not count against a node that catches up within the next few polls.

**Test.** `test_a_disk_that_is_replaced_at_once_gets_most_of_its_fragments_back_from_repair` in `tests/simulation/cases/test_level.py`.

The refused job itself [still waited five seconds](a-new-disk-s-first-rebuild-waited.md), until a later fix.
