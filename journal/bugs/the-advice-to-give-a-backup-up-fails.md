# The advised way to give a backup up did not work

**Who found it.** An independent tester, on real processes. No release had it.

**How it showed.** Most disks came from a backup. `status` advised `shardline recover`, which exited with 6 and left the store down.

**Cause.** A recovery that deletes checkpoints needs `--yes`.

**Fix.** The advice says to read the list, and then to agree with `--yes`.

**Test.** `test_the_advised_command_gives_a_backup_up` in `tests/integration/leader/test_disks_from_a_backup.py`.

**Cost.** None.
