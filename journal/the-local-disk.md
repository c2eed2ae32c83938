# What a restart finds on the hosts' own disks

> **Replaced in part.** What other hosts' names leave in a spill folder now [goes at the run's next commit](strays.md), and not only after a week.

## The problem

A scheduler that kills all of a job's processes at once, or a power cut, takes every snapshot with it. With `SHARDLINE_LOCAL_DIR` the hosts write snapshots behind the job. This page is about finding them again.
The next job may be pods with other names, addresses, ranks and processes. Only the disk is the same, and it may be slow, full, rotten, shared or old.

## The options

| Question | Chosen | Not chosen |
|---|---|---|
| Who decides what a restart gets? | The census, in which a found part is one more copy. | A restore that reads the disks itself would need its own fencing, rewinds and resharding. |
| How long does a part stay? | As long as the leader keeps its snapshot. | If hosts kept it longer, a leader that had ended the snapshot would have to take that back. |
| What names the folder? | The user and the store. | With the host's name in it, as the memory folder has, a new pod finds nothing. |
| Who says that a host's ranks have nothing? | An agent that finds their *register* unlocked. | The census's old way needs the same name and address. Without either, a kill just after a commit cost a minute, since the disks are then empty. |
| Are the workers dead? | Each holds a lock on the disk. | With a timer, another pod on that disk would call paused workers dead. |
| What about the leftovers of other stores, or in other hosts' spill folders? | They go after a week, if the folder has an agent's name and nothing but an agent's files. | Only an agent with that store's address and keys can ask whether they are needed. **This is a timer on the calendar.** |

Agents search one at a time, so a host's register and its parts go to the same agent. One that finds two hosts' parts offers the second as a mirror. The search runs on a thread of its own, and the simulator fails a seed in which the event loop touches that disk.

## An heir is no witness

The census had taken any host with a part for a witness: it has its part of every whole snapshot, so what it lacks does not exist. A disk has only some snapshots.
Take two hosts and a new leader. One is killed, and its disk has both parts of step 2. The other is cut off for a moment, and holds both parts of step 3. The first version would have resumed from step 2 at once, and recorded the launch as drained.

So word from a disk (`is_from_disk`) rules nothing out by itself. It does once some host and all three partners that it may have tried have answered from their disks, since a whole snapshot needs that host's part. The record's racks give those partners.

| Hosts | Wait for one that is lost |
|---|---|
| Up to four | A minute, since it may hold every part |
| Five or more | None |

Judging by the first partner alone would spare small jobs that minute. It would be a guess, and lose a held snapshot whose mirrors had gone round a sick host.

## What the simulator found

Two in five seeds with snapshots have local disks. Their storms make them full, slow, hung, failing, rotten, empty or old, and kill all processes. A power cut empties each file that has changed since its last sync. Unsynced names are not modelled.
A drill then kills a job, reads the disks itself, and demands that step of the restart, in 25 s, and empty disks afterwards.

- A snapshot that stayed only for the disk's sake kept a worker's arena while a later one was in flight, so a `save` was skipped. A worker now protects only its newest.
- The heir of a fenced launch stayed for as long as that launch's dead pin did.

## Measurements

`python -m benchmarks.tenant --rows notice killed evicted --faster 30 --megabytes 200` ran once, beside the simulator on four cores. A step takes 4 s, the bucket needs 12.5 s for a commit, and a disk 0.9 s for a share. The new pods have other names and addresses, and each has the other's disk.

| Ending, with 1.2 shares free unless it says otherwise | Steps redone | Restore, in s |
|---|---|---|
| SIGTERM with 1 s of notice | 0 | 35.9 |
| The same, and the restart asks for `"held"` | 0 | 10.4 |
| All is killed, with `"held"` | 0 | 7.5 |
| The same with 8 shares free | 1 | 7.3 |
| SIGTERM with 30 s, no local folder, and other hosts | 1 | 77.4 |

Each restore includes 3 s for two hails of the dead coordinator. The first waited for two commits, since the old job had begun that of the step before. The new leader now turns to the newest that is on the disks. The check of found parts also shared the disk with the restore, and now gives way to it.
In the last row the notice came before the newest snapshot was held. The one before it was committed first, the time ran out in the second commit, and the restart gave the dead hosts their minute.

**A plain restore still waits for the snapshot's commit,** which takes the tenant 374 s. Only `"held"` returns once the disks are read.

## What it does not do

- A write to a slow disk keeps one arena, as an upload does. While both are under way, later snapshots are skipped. Ending the write instead would leave the disk a whole commit behind.
- If two hosts shared a disk and one agent finds all, it keeps one copy of the second host's part.
- A disk that is cloned from a running job's, and searched on another machine, makes that job's ranks look dead. No test covers that.
