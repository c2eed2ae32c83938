# A snapshot was committed though a restore had returned, on a worker that had hung up

> **Replaced in part.** A restore [no longer discards snapshots](../a-restore-only-reads.md) unless it rewinds, so the store need not know whether it has returned.

Suspected by a reader of [the fix that gives snapshots back](unused-leave-to-return-costs-a-snapshot.md), and shown in the simulator by making the agent see a hang-up.

**How it showed.** A job's own restore raised on rank 0 and returned on rank 1, whose connection to its agent broke just before it could say so. The leader took rank 1 for dead, and gave the snapshot back.
Rank 1 connected again and reported its rollback, and the snapshot was committed all the same.

**Cause.** Only a request to return barred a snapshot again. The news that a restore had returned did not.

**Fix.** That news now bars it with the same write, which also closes its upload.

**Test.** `test_a_restore_that_returns_while_its_worker_has_hung_up_discards_the_snapshot` in `tests/simulation/cases/test_raised_restores.py`.

**Cost.** None.

## A worker that stays away

A worker [says that it hangs up](reconnect-drops-the-pin.md). If even that message could not be sent, as for lack of kernel memory, the snapshot still committed when the worker took longer to connect again than the commit took.

**Fix.** The restore returns only once its news is in the socket of the connection that brought the leave. Otherwise the worker asks again, and raises if the snapshot has been committed meanwhile.
That alone was not enough: an agent that was cut off from the leader answered the second request from its old view, which still showed the leave. So for a worker that left while it asked, the agent answers only from a view that it asked for after the leader had the new request.

**Tests.** `tests/integration/restore/test_returning.py`, with real processes, and `test_a_worker_that_cannot_send_its_news_never_returns_from_a_restore_whose_snapshot_commits` in `test_raised_restores.py`, which fails without either half.
They replace the expected failure of the first test. That dropped the message inside the agent after the worker had sent it, which a socket does not do, and which no worker could notice. Now the send itself fails, the worker stays away for up to 30 s, and the demand is the same: never both a return and a commit.

**Cost.** One more small message to the agent in such a restore. If the connection fails at that moment, the restore takes up to two of the agent's polls longer, about 3 s, and raises if no agent or leader can be reached.
