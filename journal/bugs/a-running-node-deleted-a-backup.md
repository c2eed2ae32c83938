# A running node deleted a backup that was copied into its folder

An independent tester found it on real processes. The released code has it too.

**How it showed.** All nodes were paused, their folders were put back, and they went on. They deleted the backup's step.

**Cause.** A node checked only the names of its records, so it kept the newer ones in memory. Its own sweep also remembered that the step was dead. A first fix overlooked the sweep, and failed.

**Fix.** If somebody else has changed `notes/`, the node reads it again. If it finds older copies, it begins a new life with those. After that, or after it has lost a record's file, it deletes no dead save until a leader has sent it a record.

**Still open.** The node misses a file that is overwritten while the folder's time stays, or a copy that falls within one of its own writes or just before a repeated one. `test_a_running_node_notices_a_record_that_is_overwritten_in_place` is expected to fail.

**Test.** `test_a_backup_under_running_nodes_is_deleted_only_beside_a_current_disk` in `tests/simulation/cases/test_ailing_storage.py`, and `tests/unit/test_node_records.py`.

**Cost.** A `stat` for each poll, two for each record, and a check of the files for each save that is deleted.
