# On full disks with a writer that goes on, restores and `rm` stop

**Open.** An independent tester found it on real processes, 3 of 3 times.

**How it shows.** On a majority of the voters, a log has filled the disk and tries to append ten times a second. After 24 and 26 restores, or 15 failed saves, the voters have no majority. Restores raise `UnavailableError`, and `rm` exits with 3, while `status` advises `rm`. On equally full disks with the writer stopped, 150 restores and an `rm` worked.

**Cause,** by reading. `Reserve.write` in `node/reserve.py` frees 32 KiB and more of its 1 MiB for each record that finds no room. The other writer takes the surplus and the old record's blocks, so the reserve only shrinks. `_Reserve` in `catalog/sqlite.py` looks alike, and was not tried.

**A fix** must keep records in blocks that are never given back.

**Test,** expected to fail. `test_restores_work_on_disks_that_another_writer_keeps_full` in `tests/simulation/cases/test_ailing_storage.py`.
