# Narrower excuses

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

One excuse is new, for [the minute in which a new leader waits for lost ranks](bug-pin-expires-before-its-minute.md).

**The share of a run that an outage excuses has hardly fallen.** It used to be given as the time from a fault to the next commit, which left out that a call lasts 15 s. A run now prints the share of its seconds in which a restore could raise unblamed.
That was 80% for one record under both the old rule and the new, where the old figure was 58%. Two more runs had 81% and 83%. Faults are in force for about half of a run, and come in bursts of nine, so nearly any 15 s have one that matters.
What has changed is that the excuse ends, whatever the store does. Promptness under a single lasting fault is checked by the simulator's aftermaths.

A standby's pause or partition still counts for a refused rewind, since the record does not say who leads. Two full domains for five minutes still excuse a lost snapshot, but the checker fills no disk for more than 8 s.
A later restore of a launch still lifts the claim on its snapshots here, even if it raised.

The floor "saves committed behind snapshots in flight" had come to be met only by luck: 28 of 32 such saves were rightly skipped, since they follow four snapshots. A launch that aims at this floor now takes one. Other launches are as they were.

## The simulator

| Excuse | It held | It now holds |
|---|---|---|
| Bits flipped during the restore | For `DataLossError` after any flipped bit. | Never. [It hid a bug.](bug-loss-reported-for-bits-flipped-on-the-way.md) |
| A later restore of the job lifts the claim on its snapshot | Unless its step was not there. | Not if it raised on every rank, and was no rewind. A lost host then excuses the loss only if the catalog had allowed that restore to return, which is a known issue. |
| Every copy out of reach | A restore that had raised or died counted as waiting for ever, and so did any agent that had ever been told to stop. | Only while that restore or agent was there. |
| No commit possible for five minutes | For two sick domains, however many were well. | If the others are too few for a commit. |

Two were left. A job that waits for a save which a rank has left out is killed, since only its own deadline is promised. The operator still stops a copy's node before a recovery, and forces none after a real loss, so only scripted cases have those.

## The narrowings of ea11c5f

Each is at least as strict as what it replaced, and none can fail a sound store as far as reading shows. The one for copies that are out of reach had missed the case in the table above.
The drill takes the agent's word that a copy is damaged, but that allows only memory to be kept. The history checker's rule for a skipped save counts all of a rank's snapshots and not those that need an arena, so the simulator's is the sharper one.
