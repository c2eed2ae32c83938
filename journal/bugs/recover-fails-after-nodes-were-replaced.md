# `recover` failed after a rollback to before most nodes were replaced

**How it showed.** A tester replaced four of six nodes, and put the catalog back from an earlier backup. All nodes were up, but `status` said only that the leader waited for nodes, and both `recover` and `recover --force` refused.

**Cause.** The old catalog waits for four witnesses that are gone. With `force`, the leader believed no node at an address that the catalog lacks, since it may be a clone's.

**Fix.** It now also believes the nodes that are listed by a node at one of the catalog's addresses. `force` already believed that node's records.

**Test.** `tests/simulation/cases/test_replaced_nodes.py`.

**Cost.** None.

**What `status` says.** It still said only `waiting_for_nodes`. Now it says `catalog_lost` first, if after 10 s most of the nodes that answer know more than the catalog, among them a witness at its own address and a node that the catalog lacks. Two disks of a clone beside dead real nodes look the same, so nothing else changes: jobs wait, the leader begins if the silent witnesses return and outvote those nodes, and `recover` needs `--force`, which its refusal now names.
