# Every place that deletes or replaces stored bytes: the records' rules, the nodes and the archive

> **Replaced in part.** An archive goes by [doubt and not by descent](archives-in-doubt.md), a node [sweeps only what it knows](backups-and-guesses.md), and a restore [ends no commit](reads-end-no-work.md) unless it rewinds.

Bytes go in two moves. A rule takes a save out of `live_serials`, which has the listed, pinned and branched checkpoints, the open saves and the arrivals. Once that record is durable, the storage deletes the save.
The rules hold in folders and buckets too. Paths are under `src/shardline/`, and `records/` and `upkeep/` are in `coordinator/`.

## The records' rules

| Place | What goes | The evidence that it needs |
|---|---|---|
| `add_checkpoint` in `records/rules/saves.py` | The earlier checkpoint of the same step | The new one commits in the same change. Its launch is not fenced, and continues the run or has `overwrite`. No operator has kept the step, or the job has `overwrite`. |
| `survivors` in `records/retention.py` | Checkpoints that no rule keeps | A new latest commits in the same change. Both the present retention and the one that they were committed under let them go. A rescue retires only rescues, and an import or a plain copy nothing. |
| `set_spared` in `records/rules/sparing.py` | A step that a trainer releases | Its launch writes and is not fenced. The step is not the latest, and no other rule keeps it. |
| `remove_checkpoints` in `records/rules/removal.py` | The serials that an operator named | None is the latest, kept, pinned or a branch's start. With `--lost`, the leader has found each beyond repair. The latest also needs that no job writes. |
| `remove_run`, there | All checkpoints and arrivals | The operator saw every serial, and no job, reader or branch has the run. |
| `abort_save`, `open_save`, a fence, a restore | An upload that has not committed | The same change makes its commit impossible. |
| The end of a pin or of a branch | A checkpoint that had been retired already | Its reader has finished or has long been silent. The branch has its own commit, or was removed. |
| `plan` in `records/recovery.py` | What the newest records do not list | A recovery quorum of the voters, or `--force`. An operator agrees to each checkpoint that is in doubt. A forced recovery deletes no serial that it may have missed. |

A rewind deletes nothing. It marks steps as abandoned, which retention takes first.

## The archive and `copy`

All are in `records/arrivals.py`, but the last.

| Place | What goes | The evidence that it needs |
|---|---|---|
| `commit`, for a job | What `add_checkpoint` replaces or retires. Higher steps become abandoned. | [The source has gone on from the archive's latest, or a user has left that](descent.md), or the job has `overwrite`. No job writes in the archive. Its source [neither keeps nor spares](sparing-a-trainers-steps.md#in-an-archive) what is retired. The storage has confirmed the new segments. |
| `commit`, for the verb | No checkpoint | Another checkpoint of the step is a refusal. |
| `open_copy`, `commit`, `abort` | Unfinished copies: a replaced job's, the oldest of five, a rival of the same step, or one with missing segments | The same change makes their commit impossible. Nobody has been told that they succeeded. |
| `_commit` in `coordinator/arrivals.py` | Segments that earlier tries left | This very manifest is committed, and does not name them. |

## The nodes

A node acts only for the term that it has taken last, and only on the disk that it started with.

| Place | What goes | The evidence that it needs |
|---|---|---|
| `delete_dead` and `sweep` in `node/disk.py` | A save's folder | A durable record has issued the serial, and lists it neither as live nor as skipped. No record that was set aside names it. The leader's term began with voters that agree with its catalog, and [do not come from a backup](bugs/current-catalog-deletes-a-backup.md). |
| `drop_orphans`, asked by `upkeep/garbage.py` | Segments of a committed save | Its manifest does not name them, and those that it names can lose a domain. The node itself holds the record of that commit. |
| `_drop_duplicates` in `node/server.py`, also after levelling | One copy of a fragment | Another node has just read its own copy in full, and is not about to drop it. No holder that it relies on is draining. |
| `sweep` | Partial fragments, and the trash | Their upload was abandoned before it was confirmed. The trash has only dead saves. |
| A put or a repair | The file of that very fragment, by a rename | The new file is whole and checked. |
| `keep` in `node/records.py` | The node's copy of a record | The new one has a higher version, or the old one has been set aside. The store's record yields to the present term's. |
| `set_aside`, there | A copy that the catalog does not know | It has first been written to `aside/`, where it spares its checkpoints. |
| `take_term` and `mend`, there | Damaged copies, and the store's record of a node that has lost a file | The node has no vote until it has caught up, or writes what it holds in memory. |
