# Two old disks among four voters gave a false loss of the catalog

**Who found it.** The simulator, with seed 95001126 on 5203cea3.

**How it showed.** Two voters went back to old disks, and a third had missed a change. Every call raised `CatalogLostError`, though the catalog was intact and the fourth voter had that change.

**Cause.** The [guard for disks from a backup](current-catalog-deletes-a-backup.md) stopped the store once a recovery quorum lacked a change of a run. Of three voters that is all, but of four it is three.

**Fix.** A run's change counts as lost only if every voter lacks it. While one is silent and the others lack it, the leader waits. A backup on most disks now has [a guard that looks at the steps themselves](a-backup-beside-one-current-disk.md).

**Test.** `test_four_voters_serve_again_after_some_get_old_disks_and_another_has_missed_a_commit` in `tests/simulation/cases/test_needless_waits.py`.

**Cost.** With four or more voters, a backup on all disks but one no longer stops the store if the run's latest step can be read, or the run was removed. That is as with three voters.
