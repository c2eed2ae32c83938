# A node's own folder could stay unsynced for good

**How it showed.** The simulator's seed 61000002, with the aftermath "hiccup in a restore", reported an "unwitnessed commit" and a "wrong deletion". A power cut would have taken all that one node had acknowledged.

**The cause.** A node on an empty disk made its folder, and the disk turned read-only before the folder's name was synced. [Such a node now starts](no-start-on-read-only-disk.md), and it took the parent's `EROFS`
for that of a mount point's parent, which needs no sync. So it never tried again once the disk took writes.

**The fix.** The node tries that sync again within its first write that succeeds. If the parent is read-only even then, it is another file system.

**The test** is `test_a_folder_whose_name_could_not_be_synced_at_the_start_is_synced_before_a_write_counts` in `tests/unit/test_ailing_disk.py`. The seed passes too.

**What it costs.** One more sync, once, on a node whose parent folder was read-only at its start.
