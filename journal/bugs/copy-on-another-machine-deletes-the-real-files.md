# A copy on another machine deleted the real store's files

**How it showed.** A tester of the fixes to the catalog copied a store whose nodes reach their coordinator at 127.0.0.1, and started the copy on another machine with the same token and port. Its leader took the real nodes, and `rm --all` on the copy deleted their fragments.

**Cause.** A leader also used a node that had never called it, if the node's `--store` had the leader's address. That compares strings, and a loopback address or a short name means another machine at each site.

**Fix.** A leader uses only the nodes whose process has called it. It waits once for that call, for up to 1.5 s, so that a coordinator that has just started does not take its nodes for down.

**Test.** `test_a_copy_whose_coordinator_has_the_same_name_at_another_site_leaves_the_real_nodes_alone` in `tests/simulation/cases/test_rehearsals.py`.

**Cost.** A coordinator that leads as soon as it starts serves up to 0.5 s later, or 1.5 s in a store of hundreds of nodes. A node that the leader can call, but that has never been able to call the leader, counts as down.
