# Orphans kept full disks full

**How it showed.** An agent's death left a save's worth of orphans, and the next save was refused for room. The orphans then stayed, and no save committed again (`orphans_keep_disks_full`). The review of 9c4015d found it.

**Cause.** The collector asked only writable nodes to delete orphans, and a full disk is not writable.

**Fix.** It asks every node that can free space, as it does for duplicates.

**Test.** `test_a_full_disk_loses_its_orphans` in `tests/simulation/cases/test_repair_goes_on.py`.

**Cost.** None.
