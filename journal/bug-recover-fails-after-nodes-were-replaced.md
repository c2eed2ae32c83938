# `recover` failed after a rollback to before most nodes were replaced

**How it showed.** A tester replaced four of six nodes, and put the catalog back from an earlier backup. All nodes were up, but `status` said only that the leader waited for nodes, and both `recover` and `recover --force` refused.

**Cause.** The old catalog waits for four witnesses that are gone. With `force`, the leader believed no node at an address that the catalog lacks, since it may be a clone's.

**Fix.** It now also believes the nodes that are listed by a node at one of the catalog's addresses. `force` already believed that node's records.

**Test.** `tests/simulation/cases/test_replaced_nodes.py`.

**Cost.** None.

**Still open.** `status` says `waiting_for_nodes` and not `catalog_lost`, and `recover` needs `--force`, which that remedy names. Two disks of a clone beside four dead nodes look the same to the leader. A test shows this as an expected failure.
