# A check demanded a commit on disks that another run had filled

Seed 99002503 failed on 568b23e6. The aftermath "nearly full disks" leaves room for two saves of 438 kB, lets repair fill it, and demands that the room comes back. In this seed a dead job's snapshot in another run was committed meanwhile. It was 489 kB larger than the checkpoint that it retired. The store gave back all that repair had taken, but only 388 kB were left.

Each disk now gets back what other runs' new checkpoints take on it, less what their retired ones took. Nothing changes in a seed in which no other run commits.

**Can a history that breaks a promise pass the new check and fail the old one?** The two differ only by the bytes of checkpoints that were committed after the room was measured, and a full store may refuse a save. Surplus fragments of all older checkpoints, and whatever failed saves have left, still count against the store. A surplus fragment of a new checkpoint would be made up for too.

## The verdict of a second reader

**Yes as it was written, and no now.** Repair must leave room for a save. The disks were also given room for a new checkpoint's surplus fragments, for its fragments that were there before the room was measured, and for a retired checkpoint that the store had failed to delete.

They now get room only for one copy of each new fragment, less what was retired, whether or not that is deleted. Seed 99002503 still passes.
