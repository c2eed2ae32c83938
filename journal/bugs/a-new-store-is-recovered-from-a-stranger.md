# `recover --force` turned a new store into another one

**Found** by seed 12314689 on 2346c71. One of four nodes was started on another store's disk while the catalog was still blank, and an operator's `recover --force` was waiting.

**Cause.** It began like [the other such seed](a-stranger-stops-a-new-store.md). The recovery then asked whether most nodes vouched for the records that it had found, but left empty nodes out of that count, so one disk of four was "all of them".
The new store took the stranger's identity and listed its steps. Its leader then wrote to that disk as to one of its own.
The `ValueError` in the trace was the checker's, which met a run's record that no program of the seed had made.

**Fix.** A blank catalog is recovered only into a store that has half of the disks that answer, empty ones included, and with `--force` only if no other store's disk answers.
So to recover from one disk alone, the operator stops the empty nodes first.

**Test.** `test_recover_does_not_turn_a_new_store_into_the_one_of_which_a_node_has_a_disk` in `tests/simulation/cases/test_foreign_disks.py`.
