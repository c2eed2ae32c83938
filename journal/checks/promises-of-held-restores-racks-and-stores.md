# What Shardline promises, with held restores, racks, folders and buckets

This is what the requirements and the documents promise at f4f5c356. It adds to [the earlier list](promise-list.md), and replaces that where they differ. [The check](promises-checked-on-f4f5c356.md) used it.

| | Promise | Documented limit |
|---|---|---|
| 1 | A committed step restores byte for byte on any layout, from any kind of store. | |
| 2 | `failed` and `skipped` are final, and never visible. A snapshot is never reported as saved. | |
| 3 | All ranks get one step from one try. It is the named one, or no older than the last commit or rewind. | Ranks that may only read must name their step. |
| 4 | Calls with different values of `generation` never join. | A rollback from memory that does not raise it. |
| 5 | A save blocks only for the local copy, within `stall_limit`, and is never queued. | |
| 6 | A checkpoint on nodes survives any one failure domain. Without a majority of the voters the store waits. After `recover`, no confirmed commit is missing. | |
| 7 | Retention spares the latest step, kept steps and those being read. What is removed stays removed. | A pin ends after ten silent minutes, or 15 s under `rm` with no servers. |
| 8 | A held snapshot survives the workers' death, any one host, any one rack, a change of leader and an outage of the storage. | Racks must be named, with at most four fifths of the hosts in one. Hosts that are silent for 10 s count as lost. |
| 9 | With a memory folder, it also survives the death of all agents. | They must be started again. |
| 10 | A restore only reads. It takes a rewind, or something newer, to end a held snapshot. | |
| 11 | `"held"` gives a snapshot that all ranks have staged, at least the newest that was held, to a restart or to a reader beside a live job. | A live job may take it back from a reader. With no servers, a reader that cannot reach the job gets the last commit. |
| 12 | If a part is lost during that restore, all ranks get the same older step, or all raise. | After `describe` they can only raise. |
| 13 | A job that has resumed from `"held"` and crashes again finds that snapshot, or a newer one. | After a lost host, one part has a single copy. |
| 14 | A newer job's first save fences the older ones. Joining and restoring fence nobody. A first save must continue the run. | |
| 15 | A slow host slows snapshots down, but does not end their protection. A restart that leaves it out does not wait for it. | It waits for a `save`, or a snapshot with no mirror, of which that host has the only copy. |
| 16 | In a folder or a bucket all of this holds with no server, also when the coordinator's host is lost. | The next launch must reach the old agents. |
| 17 | `copy` gives the same bytes in any other store, shows them only once they are whole, and can be run again after an interruption. | |
| 18 | An archive gets only commits, follows the newest job, and has the last commit when `close` returns without a warning. | |
| 19 | An object gets back the tree that it saved. | An optimizer without its model goes by position. |
| 20 | The README's programs run as they stand, and may be stopped at any moment. Those of 2346c71 still work. | |
