# Open in part: `recover` ended just before a node started, and the store stopped again

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

Found by one failure of `test_long_dead_nodes_and_a_catalog_as_old_as_they_are_do_not_pass_for_the_store`, which is unchanged.

**How it showed.** Three nodes were started together, and `recover` was run. It exited with "The catalog is lost or rolled back".

**Cause.** The store's last write had reached only one node, and was no commit. Recovery went on as soon as it had heard a witness of every commit, which was 0.1 s before that node was up. The next leader found that node ahead of the catalog, as after a rollback.

**Fix.** Once a recovery is possible, it waits four seconds for the witnesses that are still silent.

**Still open.** A node that comes later than that with such a write stops the store, until `recover` is run again. Nothing is lost. The leader sees only that the node's version is higher, and stopping is the safe answer to that. No further fix was tried.

**Test.** `tests/simulation/cases/test_recovering_as_nodes_start.py`, which also has the expected failure.

**Cost.** A recovery without `--force` takes four seconds longer while a witness is down.
