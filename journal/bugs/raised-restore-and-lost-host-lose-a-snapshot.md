# A restore that raised, and a lost host, cost a held snapshot

> **Replaced in part.** A restore [no longer discards snapshots](../a-restore-only-reads.md) unless it rewinds, so the store need not know whether it has returned.

Found by a tester of the fixes to snapshots (`raised_restore_and_lost_host_lose_a_snapshot`).

**How it showed.** A job with a held snapshot called `restore` itself. The store chose the step and then went out of reach, so the call raised on every rank. The job died, and one host was lost before it could report that.
The restart resumed from the last commit. The same happened with no lost host if the outage outlasted the restore's pin.

**Cause.** A restore that returns on any rank discards the launch's earlier snapshots, and one that raises on all ranks does not. Only the lost host knew which had happened.

**Fix.** A restore that would discard a snapshot asks before it returns (`MayReturn`), and waits until the launch's record says that it may (`Launch.returning`). Without that record it has returned nowhere.
So if it has raised on some rank, the leader gives the snapshot back once the job has lost a host, or a restart has waited for 10 s (`rules.give_back`). That no longer needs the pin.
A rank that was only slow or cut off, and asks later, bars the snapshot again with the same write. If that has been committed by then, [its restore raises](rollback-returns-after-its-snapshot-committed.md).

**Tests.** `tests/simulation/cases/test_raised_restores.py`, and `test_a_restore_that_raised_on_every_rank_and_a_lost_host_do_not_cost_a_held_snapshot` in `test_serving.py`.

**Replaced check.** The simulator allowed a snapshot to commit after a later pin only once that pin had gone. A lost host's pin must stay for ten minutes, so it now also allows that if the restore has raised on some rank,
and the job has lost a rank or another launch's restore has waited for 5 s. It allows no such commit if the restore returns on any rank, before or after.

**Cost.** The first restore after a snapshot that is not committed takes one more write to the catalog, and a round trip. It needs the leader at its end too, and raises after `timeout` without one. Other restores ask nothing.
Format: a launch gains `returning`, which may be absent, so records have format 4. Protocol: `MayReturn` is new, and `LaunchMember` and `LaunchView` gain a field.

## What is left, and why no fix is possible

The snapshot is still lost if a rank has filled its state, the catalog has recorded that it may return, the outage begins before any rank hears so and outlasts `timeout`, and a host is then lost. The window was the whole restore, and is now one message. The restart warns.

Take any protocol, and a run in which the restore returns on a rank of host B. Consider the last message that B must receive before it returns. In one run that message arrives, the restore returns, and B is lost before it sends anything more.
In another the message is dropped, the restore raises, and B is lost. The restore raises on the other hosts in both. The leader and those hosts see the same in both runs, so they either commit a snapshot that a restore has discarded, or give up one that none has.
A further acknowledgement only makes another message the last. The leader chooses the second, since the job had asked to go back, perhaps because that state was bad.

Keeping the snapshot until the job's next save shows whether the restore returned does not help. The job has died with B, so there is no next save, and the restart must choose between the same two runs.
Nor can B have told another host, since the outage may cut that link too. Only a restore that returns on all ranks or on none would help, and that has the same last message.

The expected failure is `test_the_snapshot_is_committed_if_no_rank_heard_that_it_may_return`.
