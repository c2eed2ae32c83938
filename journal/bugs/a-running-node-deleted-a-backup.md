# A running node deleted a backup that was copied into its folder

An independent tester found it on real processes. The released code has it too.

**How it showed.** All nodes were paused, their folders were put back, and they went on. They deleted the backup's step.

**Cause.** A node checked only the names of its records, so it kept the newer ones in memory. Its own sweep also remembered that the step was dead. A first fix overlooked the sweep, and failed.

**Fix.** If somebody else has changed `notes/`, the node reads it again. If it finds older copies, it begins a new life with those. After that, or after it has lost a record's file, it deletes no dead save until a leader has sent it a record.

The folder's time missed a file that was overwritten in place, or during one of the node's own writes. So the node now also reads a run's record before it deletes one of its saves, and before it replaces that record.

**What no node can prevent.** A backup may bring its saves before its records, as `cp` and `rsync` do in either order. Until a record arrives, the disk has a current record and the fragments of a save that this declares dead. A late upload of a failed save leaves the same, and a node must delete that, or its disk would fill. No wait is long enough, since the copy can take any time. Likewise a node that is paused between its check and its deletion cannot learn of a backup that comes in between. So stop the nodes first.

**Test.** `test_a_backup_under_running_nodes_is_deleted_only_beside_a_current_disk` in `tests/simulation/cases/test_ailing_storage.py`, and `tests/unit/test_node_records.py`.

**Cost.** A `stat` for each poll, two for each record, and a check of the files for each save that is deleted. Each new record and each deleted save also cost one read of a record.
