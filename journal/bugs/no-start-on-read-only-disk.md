# A node could not start on a read-only disk

**How it showed.** ext4 had turned read-only after an error. The restarted node exited, although all its fragments could be read (`no_start_on_read_only_disk`). The review of 9c4015d found it.

**Cause.** The node syncs its newest folders as it starts, and ext4 fails every `fsync` in that state.

**Fix.** The node starts all the same. It syncs those folders before it next counts on them for a write. It lists their fragments as damaged unless it knows their save to be committed, so that no commit relies on a name that a power cut could take.

**Test.** `test_a_node_starts_on_a_disk_that_fails_every_sync` in `tests/unit/test_ailing_disk.py`.

**Cost.** A save whose commit the node has missed counts as damaged there, and can still be read.
