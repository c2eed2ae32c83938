# A snapshot that a rollback had discarded was committed a minute after its worker hung up

> **Replaced in part.** A restore [no longer discards snapshots](../a-restore-only-reads.md) unless it rewinds, so the store need not know whether it has returned.

Found by a tester of [the fix that keeps such a worker's pin](reconnect-drops-the-pin.md), which caused it (`hung_up_rollback_is_undone`).

**How it showed.** A job's own restore returned, the send of that news failed, and the job died before it had connected again. A restart over a minute later resumed from the discarded snapshot.

**Cause.** After that minute, the leader took the rank for one that had said that its restore raised. So it voided the leave to return, which the rank had used.

**Fix.** While some rank has hung up in a restore, no leave is voided, as with a silent host. Its pin still goes after a minute, and the snapshot is still given back if no rank had leave.

**Test.** `test_a_rollback_stands_if_its_worker_hangs_up_in_place_of_saying_so_and_dies` in `tests/simulation/cases/test_hanging_up.py`.

**Cost.** If the leave was given, no rank used it, and a rank that hung up stays away, the snapshot is discarded and the restart warns.
The store cannot tell that from a rollback, just as when [a host is lost at that moment](unused-leave-to-return-costs-a-snapshot.md).
