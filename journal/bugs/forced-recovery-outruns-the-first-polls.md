# `recover --force` gave up nodes that were up

A tester of the operator's tools found this. Commit 9c4015d has it too.

**How it showed.** The catalog had been put back, one node lacked the later term, and the command was already asking as the leader was elected. The leader took over 2 s to read the catalog.
It then recovered from that one node alone. Two confirmed steps were no longer listed, and `status` called the other nodes clones and advised emptying them.

**Cause.** A recovery waited until 2 s after the election for the nodes to call. But the leader hears no node before it has read the catalog.

**Fix.** The leader's waits for nodes count from the end of that read. The recovery's wait is made of short sleeps, so that a pause of the leader does not use it up either.

**Test.** `test_a_forced_recovery_hears_the_nodes_that_are_up` in `tests/simulation/cases/test_slow_recovery.py`.

**Cost.** A recovery just after an election begins later by the time that the read took. `--force` still gives up a node that has not answered by then, as it is meant to.
