# On full disks with a writer that goes on, restores and `rm` stop

An independent tester found it on real processes, 3 of 3 times.

**How it showed.** On a majority of the voters, a log has filled the disk and tries to append ten times a second. After 24 and 26 restores, or 15 failed saves, the voters have no majority. Restores raise `UnavailableError`, and `rm` exits with 3, while `status` advises `rm`. On equally full disks with the writer stopped, 150 restores and an `rm` worked.

**Cause,** by reading. `Reserve.write` in `node/reserve.py` frees 32 KiB and more of its 1 MiB for each record that finds no room. The other writer takes the surplus and the old record's blocks, so the reserve only shrinks.

**Fix.** On a full disk, a node keeps the file that a record replaces under a second name in `incoming/`. It writes the next record [of about that size](padding-used-up-the-reserve.md) over that file, and renames it into place. These records are padded to whole blocks. Only growth takes from the reserve.
The SQLite catalog needed no change, since it starts its log again from the front of the file.

**Limits.** A file system that copies on write, or has no hard links, still uses the reserve up. Each restart of a node gives its spares away.

**Test.** `test_restores_work_on_disks_that_another_writer_keeps_full` in `tests/simulation/cases/test_ailing_storage.py`, and `tests/integration/nodes/test_disks_kept_full.py` on real processes and tmpfs.

**Cost.** Such a record has a field `padding`, which readers pass over.
