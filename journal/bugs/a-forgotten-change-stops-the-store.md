# The guard for backups stopped a store that had no step at stake

The simulator found it, in seed 96002795 of 700421af. It came with [that guard](current-catalog-deletes-a-backup.md), so no release has it.

**How it showed.** One of three voters was down while the others stored a change of a run. One of those then got an old disk, and the other an empty one. All nodes were up and the catalog was intact, but the next leader waited for `recover --force`.

**Cause.** A new leader waited for a voter with each run's last durable change, even when no voter was left to wait for.

**Fix.** Once all voters have listed their records, the leader asks only whether a node would give a step up by catching up. If no voter has the change, a node may do that only for a newer step that can be read. So a backup that is to undo an `rm` stays too.

**What failed.** [A wider rule for the simulator's operator](../replaced-tests/a-forgotten-change.md).

**What is left.** The store still waits if no voter knows [the last leader](replaced-disks-need-a-forced-recovery.md), or if the forgotten change only removed steps.

**Tests.** `test_they_do_if_the_old_disk_knows_the_last_leader_and_lacks_only_a_run_s_change` in `tests/simulation/cases/test_needless_waits.py`, and `test_an_old_and_an_empty_disk_stop_nothing_if_no_step_is_at_stake` on real processes. `test_nor_does_it_let_a_new_leader_delete_the_backup_of_removed_steps` shows that the guard stands.

**Cost.** A backup with one empty disk now serves under a current catalog that has retired none of its steps. The newer steps are then listed though they are lost, and a restore of one raises `DataLossError`.
