# A durable fragment was deleted in favour of a copy that was not synced

The simulator found this on 2346c71, with seed 12312319.

**How it shows.** A node deletes a fragment of a live checkpoint, and repair never replaces it. The checkpoint is whole, but one power cut can then take a fragment.

**Cause.** Repair rebuilt the fragment on a second node, whose disk turned read-only between the rename and the sync of the folder (at 27.41 s). That node rightly listed the file as damaged, but was killed, and forgot it.
At its next start the sync failed again (31.92 s). A node goes on serving committed saves then, and it never tried that sync again. So at 38.93 s it vouched for its copy, and the first node deleted its own as a duplicate.
The leader saw a full stripe, so repair had nothing to do.

**Fix.** A node owes each sync that its disk refused at the start, and tries it again in every sweep. It vouches for no copy whose folder it still owes, or that it lists as damaged.
Listing all such fragments as damaged would have been simpler, but a store that restarts on read-only disks could then restore nothing.

**Tests.** `tests/simulation/cases/test_unsynced_names.py`. Both fail on 2346c71, the second with the seed's own violation.
