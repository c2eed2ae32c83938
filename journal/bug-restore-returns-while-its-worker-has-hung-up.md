# A snapshot was committed though a restore had returned, on a worker that had hung up

Suspected by a reader of [the fix that gives snapshots back](bug-unused-leave-to-return-costs-a-snapshot.md), and shown in the simulator by making the agent see a hang-up.

**How it showed.** A job's own restore raised on rank 0 and returned on rank 1, whose connection to its agent broke just before it could say so. The leader took rank 1 for dead, and gave the snapshot back.
Rank 1 connected again and reported its rollback, and the snapshot was committed all the same.

**Cause.** Only a request to return barred a snapshot again. The news that a restore had returned did not.

**Fix.** That news now bars it with the same write, which also closes its upload.

**Test.** `test_a_restore_that_returns_while_its_worker_has_hung_up_discards_the_snapshot` in `tests/simulation/cases/test_raised_restores.py`.

**Cost.** None.

## What is left

A worker now [says that it hangs up](bug-reconnect-drops-the-pin.md). If even that message cannot be sent, the snapshot still commits if the worker dies then, or takes longer to connect again than the whole commit takes. It normally connects within 13 ms. That is the test's expected failure.
An agent that is merely stuck does not bring this about: it has just read the worker's request, so the socket has room for the news. The send itself must fail, as it can for lack of kernel memory.

The leader could keep the leave in force for every rank that has gone without a word. That was rejected without a trial, since it would lose the snapshot in a much likelier case: an outage makes the restore raise on one rank, and the launcher kills the rest.
The exact fix is for the worker to ask again until its news is in the socket. It was not tried.
