# A restore that raised, and a lost host, cost a held snapshot

**This bug is open.** Found by a tester of the fixes to snapshots (`raised_restore_and_lost_host_lose_a_snapshot`).

A job with a held snapshot called `restore` itself. The store chose the step and then went out of reach, so the call raised on every rank. The job died, and one host was lost before it could report that. The restart resumed from the last commit, with no warning.

A restore that returns on any rank discards the launch's earlier snapshots, and one that raises on all ranks does not. Only the lost host knew which had happened: the leader and the other hosts see the same in both cases.
So either answer breaks a promise in one of them, and the leader keeps to the one that never commits a step which a job has rolled back.
A fix would have each rank's `restore` wait, before it returns, until the catalog or another host has recorded that. That was not tried.

The restart is now warned, on every rank, with the step and the reason. That is no fix.

One part of it is fixed. The leader took a host for lost after any 10 s of silence, so the snapshot also went when the hosts returned from the outage one by one.
Now only a restart or an agent that must stop gives that host up, after its own 10 s, or else the expiry of the pin does.

`tests/simulation/cases/test_serving.py` has tests of that part and of the warning, and the expected failure `test_a_restore_that_raised_on_every_rank_and_a_lost_host_do_not_cost_a_held_snapshot`.
