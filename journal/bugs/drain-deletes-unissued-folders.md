# A drained node deleted folders that the catalog never issued

**How it showed.** A drain moved none of those folders, and the node then deleted them, though they may be checkpoints whose records were lost (`drain_deletes_unissued_folders`). The review of 9c4015d found it.

**Cause.** `Disk.discard_all` removed all of `saves/`.

**Fix.** It deletes only the saves that the node's record copies have issued, and the node logs that others stay.

**Test.** `test_a_drained_node_keeps_the_folders_that_the_catalog_never_issued` in `tests/simulation/cases/test_drain.py`.

**Cost.** The runs' empty folders stay too.
