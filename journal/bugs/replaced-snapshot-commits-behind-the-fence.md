# A fenced job's snapshot committed behind a newer held one

**Who found it.** A second reader, whose tightened check failed on seed 1, and an independent tester on real processes. It came with [an earlier fix](fence-ends-the-held-snapshot.md), and was never released.

**How it showed.** A new job restored step 1 and held step 2, and its rollback then got the old job's step 50. A follower kept that step, which failed the new job's own commit of it. If the old job could not upload, readers waited five minutes. If its host was lost and the leader changed, `flush` and `keep` failed.

**Cause.** Only the newcomer's commit ended an adoption, and every adopted snapshot was uploaded at once.

**Fix.** The record ends the snapshots that nobody has gone on from before any rank hears `held`. Until then they stand by, and `flush` does not wait for their hosts. The tester suggested all three. See [the decision](../fences-end-no-snapshot.md).

**Test.** `tests/simulation/cases/test_replaced_jobs.py`, the simulator's check "fence", and the history checker's "order".

**Cost.** One more write to the catalog before a launch's first `held`, if it has fenced a job that took snapshots.

**Still open.** [A newcomer whose snapshots are only staged.](staged-newcomer-meets-the-old-snapshot.md)
