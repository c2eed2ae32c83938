# After `recover --force`, a node that was drained while paused deleted its files

**How it showed.** A tester of the operator's tools drained a paused node, forced a recovery, and resumed the node. It emptied itself, though a node that was down at its drain keeps its files.

**Cause.** A forced recovery built a new record of the store from five of its fields, and so dropped `drained_while_down`.

**Fix.** It copies the record, and names what it changes.

**Test.** `test_it_changes_nothing_in_the_record_of_the_store_but_the_quorums_and_the_maintenance` in `tests/simulation/cases/test_forced_recovery.py`, which goes over all the record's fields.

**Cost.** None.
