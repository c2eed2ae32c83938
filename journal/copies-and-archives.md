# Copies and archives

> **Replaced in part.** The rules for which steps an archive takes and keeps have given way to [keeping whatever is in doubt](archives-in-doubt.md).

**The problem.** A run must be able to leave its store: by hand, and every hour from a running job. The copy must restore exactly as the original does, survive interruptions, and never destroy what the target has.
For a job, the second store is slower and less reliable than the first, and must cost it nothing.

**The choice.** A copy reads a pinned commit piece by piece, and writes the same addresses under the same seals into an *arrival* in the target. The manifest keeps its pages, and only its list of segments is new.
So nothing is planned again, old formats need no code, and each block keeps the checksum that was made when it was staged. `copying/` has that once. The verb runs all pieces itself, and for an archive the leader deals them to the hosts.

## Options

| Option | Why not |
|---|---|
| Export and import, or a save with a new plan | It loses the chunks' layout, and the checksums end at the copier. |
| An arrival as a launch's open save, as an import is | That ends with its process, so nothing could resume. It also fences the target's job before a byte has moved. |
| Progress in a local file | Only that machine could resume, and a lost archivist's work would be lost with it. |
| A whole segment as the unit | It was the first version. A small checkpoint has ten, of which five ran at once, so a kill at 40% kept nothing. With 64 pieces, a kill at half kept 1.5 of 3.4 GB. |
| Leave the leftovers of a killed try until the step is retired | A kill and two rival tries left 8.2 GB for a checkpoint of 3.2 GB. The commit now deletes them. |
| Upload to both stores from the arenas | A slow archive would hold an arena. Reading the commit costs one more read of the first store an hour. |
| Each host tells the archive's catalog itself | Thousands of writers would race for one sequence of records. |
| The leader drives the archive | A leader of servers has no key for it, and must not get one. It only passes numbers on: two requests for each piece, and none for a rank. |
| A process of its own on each host | It would have the worker's environment for free, but needs its own way to the leader, to the job's log and to `status`. The worker passes its variables to the agent instead. |
| Raise at the start if the archive does not answer | It was the first version, since a wrong address looks the same. But then a dead archive keeps a job from restarting. |

## What keeps an archive safe

- **It takes only its own run.** The source must [have had the archive's latest checkpoint](descent.md). Without that check, a job whose scratch space was purged would begin at step 0, and retention would wear the archive away.
  The first version compared only the run's first checkpoint, which a backup shares.
- **An old job cannot commit after a new one.** The archivist opens its arrival, and then has the leader confirm that it is not fenced. A newer job fences first, and its own opening then ends that arrival.
- **A drain waits for no arrival,** since one may lie for weeks. The commit checks the fragments, and that no node has left since.

## What it costs

`benchmarks/between_stores.py --gb 2`, on three cores of a machine with a load of 60 to 160, so only the ratios mean much. MinIO is on loopback and on the same disk. The plain clients use five threads, direct I/O and no checksums. The figures are GB/s, in three alternating runs.

| | Plain | Plain, and read back | `shardline copy` |
|---|--:|--:|--:|
| Folder to folder | 1.06, 1.21, 1.15 | 0.88, 0.89, 0.77 | 0.46, 0.57, 0.59 |
| Folder to S3 | 0.58, 0.52, 0.40 | 0.38, 0.34, 0.35 | 0.25, 0.26, 0.24 |
| S3 to folder | 1.35, 1.46, 1.36 | 0.87, 0.87, 0.87 | 0.39, 0.51, 0.42 |

The command's figures include its fixed 1.1 to 1.2 s: about 0.7 s to start Python, and 0.45 s to pin, open and commit. Without that, folder to folder moved 2 GB in 2.2 to 3.1 s, which is about the plain rate with its read back.
That took 1.2 s of user time and 2.5 to 4.7 s of system time. Each piece gets fresh buffers, so a pool is the next thing to try. The command held 1.3 GB at most.
Reading back costs a quarter to a third of the plain rate. It stays, because people delete the source after a copy, and a put to S3 carries no checksum of ours that the server checks.

| Twelve commits of 268 MB in a row, with `archive_every=0` | Median | Worst | `close` |
|---|--:|--:|--:|
| No archive | 0.164 s | 0.441 s | 0.1 s |
| An archive on the same disk and cores | 0.210 s | 0.413 s | 1.3 s |
| An archive whose server is frozen | 0.181 s | 0.251 s | 38.6 s |

At first that last `close` took 79 s: it waited for the running try to fail, and then for one more. Now any failure while it waits ends the wait.

## The mechanism in the code

A copy reads a pinned checkpoint in *pieces*, and writes them at the same addresses into an *arrival*, which is an open save that belongs to no launch (`copying/`, `coordinator/records/arrivals.py`).
The target's record lists the pieces that are done, so any process can go on with it. A manifest with the original's pages then commits it.

For an archive, the leader names one agent as the *archivist*. That one pins the commit and speaks to the archive's catalog, and the leader deals the pieces to all hosts (`agent/archiver.py`, `coordinator/launch/archiving.py`).
The leader never calls the archive.
