# A leave to return that no rank had used cost a held snapshot

> **Replaced in part.** A restore [no longer discards snapshots](../a-restore-only-reads.md) unless it rewinds, so the store need not know whether it has returned.

Suspected by a tester who read [the fix that brought such leaves](raised-restore-and-lost-host-lose-a-snapshot.md), and shown in the simulator.

**How it showed.** The catalog recorded that a job's own restore may return, no rank heard that, and the restore raised on all of them. The snapshot was then lost if a later restore raised too and a host was lost,
or, with no lost host, if the outage outlasted the restore's pin.

**Cause.** `Launch.returning` never fell, so the leader still took the restore for one that may have returned after every rank had said that it had not.

**Fix.** Once the restore has ended on every rank, `rules.give_back` lowers `returning` to the last restore that did return. When a pin expires, the hosts keep the snapshot until they have all spoken, or one is lost.

**Test.** `test_a_leave_to_return_that_no_rank_has_used_costs_no_snapshot_later` in `tests/simulation/cases/test_raised_restores.py`.

**Narrowed check.** The simulator excused a snapshot that was lost with a host after any restore that had raised. It now does so only if some rank had asked whether that restore may return.

**Cost.** A job that is cut off as its rollback ends keeps the snapshot's memory until its hosts call, and no longer only until the pin expires.
