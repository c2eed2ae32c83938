# After the loss of a server with most of the nodes, `status` was silent and `drain` hung

> **Replaced in part.** [Fixed voters](../voters.md) have replaced the witnesses and their rules, which this page describes.

**How it showed.** A tester of the operator's tools lost the large server of a store with 4, 1, 1 and 1 disks. `status` found nothing wrong, `drain` never ended, and after a restart of the coordinator no save committed.

**Cause.** The list of witnesses changes, and a new term commits, only with half of the witnesses by name. `no_failover` asked only whether a new leader could begin, which goes by domains. `drain` heard of the witnesses only if they stopped this leader's saves.

**Fix.** `no_failover` also covers a leader that could not commit. `status` warns with `drain_waits` whenever a drained node cannot be replaced as a witness, so `drain` exits with 6 and names `recover --force`, which ends both troubles.

**Test.** `tests/simulation/cases/test_largest_server.py`.

**Cost.** None.

**What is still open.** Such a store needs that command before its next leader can commit. Letting the other domains replace one that has most of the names would change the vote against a clone's disks, and the rule that excludes a second leader. That was not tried. The same file has the expected failure.
