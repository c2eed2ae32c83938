# Snapshots that the simulator wrongly owed a restore

These were found by reading the check of the fifth promise against the source. In each story the store does what [the limits](../../docs/limits.md#snapshots) say, and the old check fails. No limit, timing, workload or seed has changed.
The first is in `cases/test_lasting_causes.py`, and the others are in `cases/test_ended_adoptions.py`.

| Story | What was wrong | What it is now |
|---|---|---|
| A reader of `"held"` gives up the cut-off hosts of a job that lives on. | Silence counted only from 10 s before the job's end. | It counts from the snapshot's start. And a reader's wait now excuses only that restore, where it had excused all later ones. |
| A writer restores a live job's snapshot and closes. The job replaces that, and the writer's processes then save with another Checkpointer. | [That excuse](replaced-before-adoption.md) covered only read-only launches. | It covers a writer too, if that has exited and the catalog had its end before the fence. |
| Those processes had gone back to an older step before they closed. | Every restore of the job counted as an adoption. | A new Checkpointer inherits only the last, as [the manual](../../docs/api.md#continuing-a-run) says. |
| In a crash loop, a newer launch's snapshot is held after its workers have died, and replaces an adopted one. Both holders of a part are then lost. | Only a later snapshot of the same launch could stand in. | That of a launch which has taken the run over can too, if each part had as many copies as a held one needs. All of one part must still be lost. |

**Second reading.** A reader who did not write the changes accepts them, by reading. The first is stricter for readers, and the others follow from the limits.
The last was too wide at first: any call of a newer launch stood in, even a refused one on a single host. It now takes a snapshot of a launch that has taken the run over.
