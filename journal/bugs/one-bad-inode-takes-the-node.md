# One bad inode took a whole node down

**How it showed.** `stat` of one fragment failed with EBADMSG. The node counted as down for good, and so every checkpoint on it lost a fragment (`one_bad_inode_takes_the_node`). The review of 9c4015d found it.

**Cause.** Any error but a missing file failed the whole page of a poll. A bad inode of a save's or a run's folder did the same, and also stopped the node's start.

**Fix.** Such a fragment is listed as damaged, and so is what was known of a folder that cannot be listed. Both are tried again in their turn. The start, the scrub and the deletion of dead saves skip such folders. A failure to replace such a file does not mark the disk as failing. A shortage of memory or descriptors still fails the poll, and so does damage to `saves/` or `notes/` themselves.

**Test.** The tests on bad inodes in `tests/unit/test_ailing_disk.py`.

**Cost.** The node cannot replace that one file until `fsck` has run, so its segment needs another node.
