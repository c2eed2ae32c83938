# A run's leader outlasts its storage

> **Replaced in part.** Silent holders of a held snapshot get [60 s, and not 10](giving-a-snapshot-up.md), and [a census](a-census-of-the-holders.md) decides whom a restart waits for.

**The problem.** Holding a snapshot needs no storage. Yet a coordinator ended when its folder or bucket had failed for 30 s, or had refused one record, and no host could take over. So an outage of 120 s, followed by the workers' death, cost nearly all its steps.
With servers, [it costs none](training-through-outages.md).

**The choice.** No error of the storage ends a leader. It repeats the same creation, or the same look, until it knows the outcome. That is as safe as the repeats of the first 30 s, since [the proof](numbered-records.md) uses no clock.
Meanwhile it is *stuck*: it holds snapshots and does nothing else. Only a record that names another leader, or a deleted run, ends it, or a minute in which nobody calls it.

Ending had one use, which was to let a host that reaches the storage take over. So the door now says that its coordinator is stuck, and the callers decide.

| Caller | What it does |
|---|---|
| A verb, a reader, a launch that joins or that only saves | It takes the leader for gone, as before. So it meets the storage itself, and a wrong key or a full quota raises its own error. |
| A launch that takes snapshots | It stays, and tries the storage beside that. If it can write, and the leader is still stuck 10 s later, it takes over. Those 10 s keep the end of every outage from changing the leader. |
| A host of that launch which is cut off too | It cannot read who leads now. So the hosts that move tell the old door, under the run's token, and it passes that on. |

A leader that is deposed without knowing it can write nothing, and a snapshot needs all hosts. So it holds snapshots only for a job that is cut off as a whole, and that job is fenced when its storage returns.

| Option | Why not |
|---|---|
| The leader never gives way | If only its host has lost the mount, commits stop for ever. |
| Take over, and tell the old leader nothing | Its own host is left behind, so no snapshot is whole. That is worse than no takeover. |
| Drop a write in doubt, and go on | The leader could then answer from a record that is about to change, and every rule would need a proof for that. |
| Guests outlast the storage too | They hold no snapshots, and their callers need the error. |

**What failed at first.** A host that missed two hails went to the storage for a new leader, and stayed there for the whole outage. It now goes back to a stuck leader that answers.

**What is left.** A snapshot whose upload has begun keeps its arena through the outage. If a mirror then fails, the held and the staged snapshot have the other two, and later ones are skipped.

**Measured** with three hosts and steps of 10 s, where the workers die after 120 s. On the simulator no step is lost, whether the bucket is out, is full or refuses the key.
On real processes, all 12 snapshots were held while MinIO was dead for 120 s, and a restart had the last one 2.6 s after it was back. So were all 8 while it was paused for 80 s. Each is one run.

## Losing the coordinator's host

These are the seconds from the loss until all of six hosts have restored, on the simulator, where a transfer takes no time. Losing another host takes 0.7 s with `"held"`, and 2.3 s by default.

| | Its agent is killed | Its host falls silent |
|---|--:|--:|
| Before | 10.5 | 13.9 |
| The restore does not wait for a host that can hide nothing | 0.9 | 8.7 |
| A call ends when its launch leaves the coordinator, and an agent's launches share what they find | 1.0 | 4.1 |

A new leader gave every host 10 s to say what it holds. But a later snapshot would have a part on each host, so those that have called can rule it out. They do if they have all parts of their newest snapshot, and it has an outcome.
If they have a newer one that lacks the part of the only silent host, that one was never held, or its mirror would be among them. The rule serves the store with servers too.

One wait was too short. A host finds a new leader through the storage, so throttling can make it late, and a restart then gave a held snapshot up after 10 s. A test on an overloaded machine lost one with the very warning that this gives on the simulator.
A held snapshot that lacked a part first got 30 s more. [A rule has replaced that timer](asking-late-hosts.md).

Three waits stay, since a promise rests on each. Two hails of 1.5 s must fail before a takeover. With several silent hosts, a newer snapshot that lacks a part may have been held, so they get their 10 s.
And a snapshot that is only staged gets its 10 s, except from a restore of `"held"` while the held one has yet to commit.

## How long each wait is

In an outage every rank logs the cause after 30 to 60 s, and at once if a record is refused. `close` waits up to 3 s until nothing more is written.
An old job that runs out of a restart's reach leaves it alone for a minute, and stops once the new one has saved. A reader that reaches no coordinator first waits 10 s if the job takes snapshots.
The constructor waits 15 s for an archive, the hosts try a failed one again after 30 s, and a dead one costs `close` up to about 45 s.
