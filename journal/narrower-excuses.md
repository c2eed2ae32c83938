# Narrower excuses

> **Replaced in part.** The excuses about witnesses and about a restore that discards a snapshot went with [those](voters.md) [rules](a-restore-only-reads.md).

The review of 9c4015d found twelve excuses that could hide a loss or a hang. [The fixes since](replaced-tests.md#the-changes-since-9c4015d) removed or narrowed most of the simulator's.
A reader who had written none of the checks then went through the rest. [A second reader](replaced-tests.md#the-changes-since-cc5024c) has checked these edits. `test_history_excuses.py` has stories on both sides of the history checker's new rules.

## The history checker

| Excuse | It held | It now holds |
|---|---|---|
| An outage | After any fault, until a later save had committed. A store that never committed again was excused for good. | Within that time, and only with one of the three causes below. |
| | | A fault was in force within the last 20 s, or 35 s if it cut a link. Rot alone is none, and one failure domain is none for a join or a restore. |
| | | The launch has lost a rank. |
| | | The machine was overloaded. The conductor times 25 ms of work each second, and three of the last twenty tries must have taken 30% longer than their processor time. |
| A lost catalog | Until a later save had committed. | At most for calls that began within 10 s after `recover` succeeded, which is now on record. |
| A snapshot that met a lost catalog | Always. | Never. |
| A save may take a snapshot's arena | After any later save, and uncounted. | Only if a snapshot between the two was held. A record of the old store now shows that bug. |
| A rewind without witnesses | For any partition of a coordinator, and any two faults of nodes. | If two domains were down, full or cut off from a coordinator together, a coordinator was paused, or the nodes had an outage. |
| Such a rewind may have had an effect | If it had `overwrite`. | Only if, besides, a launch that its first try had not fenced may have changed the run while the command ran. |

One excuse is new, for [the minute in which a new leader waits for lost ranks](bugs/pin-expires-before-its-minute.md).

**The share of a run that an outage excuses has hardly fallen.** It used to be given as the time from a fault to the next commit, which left out that a call lasts 15 s. A run now prints the share of its seconds in which a restore could raise unblamed.
That was 80% for one record under both the old rule and the new, where the old figure was 58%. Two more runs had 81% and 83%. Faults are in force for about half of a run, and come in bursts of nine, so nearly any 15 s have one that matters.
What has changed is that the excuse ends, whatever the store does. Promptness under a single lasting fault is checked by the simulator's aftermaths.

Two full domains for five minutes still excuse a lost snapshot, but the checker fills no disk for more than 8 s.

The floor "saves committed behind snapshots in flight" had come to be met only by luck: 28 of 32 such saves were rightly skipped, since they follow four snapshots. A launch that aims at this floor now takes one. Other launches are as they were.

### Narrowed again after 12cfd57

The record now says who leads, which the conductor reads in the coordinators' logs.

| Excuse | It held | It now holds |
|---|---|---|
| An outage, for a join or a restore | If a fault had been in force within 20 s of the error, or 35 s for a cut. | If besides, faults account for the call's last 15 s, with no gap of over 5 s. A fault counts for its own time, twice that again, and 3 s, or 12 s if something may have to start anew. |
| | For any coordinator. | Not for one that stood by from before the fault until after the error. |
| A rewind without witnesses | For a pause or a partition of any coordinator. | Likewise not for a standby. |
| A later restore lifts the claim on a held snapshot | Always. | Only if some rank began it and did not raise. Otherwise the snapshot must be rescued, unless one of its hosts is lost or out of reach, which is [a known issue](bugs/raised-restore-and-lost-host-lose-a-snapshot.md). |

A restore that says that it waits for another launch keeps the earlier rule of 20 or 35 s, since each break begins its wait of 10 s anew. So do a command, a `close` and a `flush`. Each has its own line in a run's figures.

The last rule found a lost snapshot in an old record, which the earlier judge had passed. A restore had raised there in an outage of the nodes, on a branch between 9c4015d and cc5024c. `test_raised_restores.py` now has that case, and the store passes it.

**The share is still large.** These are three runs of one store each, on three cores, judged by both rules. None has a violation under either, but for the shortage below.

| Run | The earlier rule | Now | With no time to heal, and gaps of 3 s |
|---|--:|--:|--:|
| `domains-etcd`, `--low-limits` | 84% | 60% | 35% |
| `etcd`, `--outages 3` | 69% | 63% | 50% |
| `etcd`, `--hardships` | 77% | 72% | 61% |

Much of it is time in which faults do follow each other without a gap. Only another workload could lower that. The last column is too strict: it blames an error in an older record that met a real outage.

A server's `InternalError` is excused only if it names a lack of memory or descriptors, and [that fault](kinds-of-fault.md) was in force on a coordinator during the call.

Three stories of `test_history_excuses.py` changed. The two about a cut of one second now have a restore that waits for another launch, since any other is no longer excused after 30 s.
In "old rot and another node that is away" the restore now raises 15 s after the kill, and not 1 s. The test of the share expects 9 s where it had 20, and 20 for the wait. [A second reader](replaced-tests.md#the-changes-since-12cfd57) has checked these edits.

## The simulator

| Excuse | It held | It now holds |
|---|---|---|
| Bits flipped during the restore | For `DataLossError` after any flipped bit. | Never. [It hid a bug.](bugs/loss-reported-for-bits-flipped-on-the-way.md) |
| A later restore of the job lifts the claim on its snapshot | Unless its step was not there. | Not if it raised on every rank, and was no rewind. A lost host then excuses the loss only if the catalog had allowed that restore to return, which is a known issue. |
| Every copy out of reach | A restore that had raised or died counted as waiting for ever, and so did any agent that had ever been told to stop. | Only while that restore or agent was there. |
| No commit possible for five minutes | For two sick domains, however many were well. | If the others are too few for a commit. |

Two were left. A job that waits for a save which a rank has left out is killed, since only its own deadline is promised. The operator still stops a copy's node before a recovery, and forces none after a real loss, so only scripted cases have those.

## The narrowings of ea11c5f

Each is at least as strict as what it replaced, and none can fail a sound store as far as reading shows. The one for copies that are out of reach had missed the case in the table above.
The drill takes the agent's word that a copy is damaged, but that allows only memory to be kept. The history checker's rule for a skipped save counts all of a rank's snapshots and not those that need an arena, so the simulator's is the sharper one.
