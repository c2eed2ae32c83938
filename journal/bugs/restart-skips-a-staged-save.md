# A restart did not wait for a save that all ranks had staged

Found by testers of 9c4015d, with `restart_skips_a_staged_save` and `dcp_restart_skips_a_staged_save`.

**How it showed.** A restart resumed from the checkpoint before, and the newer step committed a few seconds later, behind its back. Either one host was out of touch for 4 s, or the old job hung and the restart used `dcp.load`.

**Causes.** A save that seemed to lack ranks got half a second to show that it was whole, whether or not their hosts could be heard.
And a read-only launch, which is how `dcp.load` joins, waited only for a job that had lost a rank.

**Fix.** Each host says how old its oldest untold news is. The restore waits until the hosts of the missing ranks have told all that happened before it began, or count as lost.
A read-only launch waits for a save until it has heard from all workers of the other job, as it already did for a snapshot.

**Test.** `tests/simulation/cases/test_staged_saves.py`.

**Cost.** A restore beside a live job's save waited up to 4 s longer, until [that was fixed](restore-waits-for-heartbeats.md). A restart waits 10 s if a host was lost in the middle of a save. `Watch` has one more field.
