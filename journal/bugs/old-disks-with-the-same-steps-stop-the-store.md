# Old disks with the catalog's own steps stopped the store

**This is open.** Commit a2a23963 has the fix that is described below. **Do not apply it.** A `rewind` or a `keep --undo` changes no committed save, so with that fix the store serves on a backup from before either. On real processes its next commit then deleted a step of the backup, as [the last such change](a-pin-blinds-the-guard-for-backups.md) did. The first test below is expected to fail, and the second is only in that commit.

**Who found it.** The simulator, with seeds 100006470 and 100007803, as a "false catalog loss".

**How it showed.** Every voter got a disk from some seconds earlier in the same term. One seed has three voters, which came back with changes 3, 7 and 8 of a run's record after change 10 was durable. The other has a single voter after a forced recovery. Neither run had a step, yet the store raised `CatalogLostError` until `recover`.

**A wrong guess.** Two recent changes were suspected, to the deletion of duplicates and to pinned steps of a backup. Both seeds fail alike on 568b23e6, which has neither.

**Cause.** The [guard for backups](current-catalog-deletes-a-backup.md) compared only versions. A join or a restore changes a run's record too, though no step.

**Fix.** When all voters have gone back, the leader first reads their records. It goes on only if all are up, and each knows exactly the catalog's committed saves, in every run. The check for steps at stake still follows. Otherwise the catalog counts as lost, as before.

A first try also took an open save for a difference, and so left seed 100006470 failing. That caution is needless, since a commit asks the nodes anew for their fragments.

**Tests.** `test_old_disks_on_all_voters_stop_the_store_only_if_they_have_other_steps` in `tests/simulation/cases/test_needless_waits.py`, and `test_old_disks_with_the_catalog_s_steps_stop_nothing` in `tests/integration/leader/test_disks_from_a_backup.py`.

**Cost.** `CatalogLostError` comes one reading of the records later, and the leader serves nothing meanwhile.

**What remains.** If all voters go back past a commit, the store stops as the manual says. `tests/simulation/doubts.py` does not know that cause, so it reports seed 100009940 under the same name. There only nodes that do not vote still knew the commit, and `recover` deleted nothing. `tests/simulation/test_open_seeds.py` has all three seeds.
