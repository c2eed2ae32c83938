# `held` is said only when it is known

**The problem.** Five known issues came from a leader that said more than it knew, or from a write that it needed before it could say anything.

1. A new leader gave a silent host a minute, and then decided anew what only that host had been told. One rank heard `held` and another `staged`, and programs that branch on the outcome then part ways.
2. The record counted the silence of a job's hosts across leaders. If they called in an outage, the count could not be cleared, and the next leader gave a held snapshot up after 10 s.
3. Once all agents had stopped, or that count stood, a snapshot waited for a write. In an outage it got no outcome, and all later ones were skipped.
4. A snapshot after a rollback from memory did not wait for the record of that rollback. A `keep` from a machine that could not reach the job then barred it, after the one before was gone.
5. An agent with `--stay` lost its copies when it was killed, unless somebody had named a memory folder.

**The rule.** A leader tells an outcome only if no rank can have heard another, and says `held` only if the record protects the snapshot.

## Outcomes in doubt

A new leader waits for all hosts until `save_deadline`, as a save does for a silent host. If it must end a snapshot without one of them, the outcome is *in doubt*. Agents and workers treat it as before, so arenas are freed and `close` commits. Only the program is not told, and its `wait` raises `TimeoutError`. A host that learns only of a fence does the same.

| Option | Why not |
|---|---|
| Delete the minute, and nothing else | It cures the plain case. But a job that has lost a worker, an agent that must stop and a rewind all need the arenas back, and each still told a guess. And a rank beside a lost host would wait for ever. |
| Keep the minute, and raise after it | A host that is cut off for 90 s would cost the job an exception, where it now costs nothing. |
| Record each outcome | Snapshots must go on in an outage, and would cost a write each. |

The simulator now checks that all ranks hear one outcome, which nothing had checked. It lets `skipped` stand beside `failed`, since a rank that has no arena answers for itself at once.

## The record counts no silence

Each leader gives silent holders its own minute. That deletes `Launch.silent_seconds`, a write every 3 s, and the rules for clearing it. A count that must be cleared cannot be safe, since the news that clears it may come when nothing can be written.

These are the simulator's seconds from a restart's start until its restore returns.

| | Before | Now |
|---|---|---|
| One host is lost | 2.2 | 2.2 |
| The same, with a change of leader | 0.5 to 1.4 | 0.5 to 1.4 |
| In a bucket, the coordinator's host is lost, and the other workers are killed or not | 5.1, 13.9 | 5.1, 13.9 |
| Both holders of a part are lost | 63.1 | 63.1 |
| The same, and the leader changes after 30 s or 55 s | 90.4, 115.6 | 90.5, 115.6 |
| The same, under a leader that is itself new since the loss | 62.5, 65.5 | 90.4, 115.6 |

I had expected the fifth row to grow. But the count was kept only by leaders that had never heard the job, so it takes two changes to see a difference. **The cost** is that a restart waits for as long as leaders change more often than once a minute, if its holders are silent and not known to be dead. [A storm of faults has done that](bugs/a-minute-that-never-ends-in-a-storm.md). The other two fixes of that page stay.

## Admission

One question, `Uploads.admits`, says whether the record protects a snapshot: later leaders will wait for its hosts, and nobody can keep another save of its step. If not, the snapshot waits for one write. In an outage it goes on without, is mirrored, and is only `staged`, so the held one before it stays. The write has left the path of the snapshot, which used to hang in it.

Writing that question down showed three more gaps.

- The record could say that the launch had ended with nothing left, while its hosts came back in an outage and held a new snapshot.
- A commit that went on through a restore could bring the very step that the job had since made again. The commit's own write now notes that rollback.
- A snapshot of the latest step counted as a repeat of it, even with another generation or after a restore.

Not to record that a job's agents have stopped would also end the wait for a write. But every restart after an orderly preemption would then wait a minute.

## The memory folder

`--stay` says that somebody starts the agent again, which was the one reason against a folder. So it uses `/dev/shm` by default. At first it was treated like a folder that the user has named, so the 64 MB of a container refused saves that had worked before. A review caught that. A default must not do that, so an arena goes there only if it takes at most its rank's part of an eighth of the free room. That leaves a quarter for data loaders, which share `/dev/shm`. Any other lives as it did without a folder, is held as before, and the agent warns once.

Allocating each arena at once would tell for certain whether it fits, but in small pages, which cost ten times as much to take. So a program that fills `/dev/shm` between a job's join and its third snapshot can still fail a save, with an error that names the setting.

[The tests and checks that changed](replaced-tests/held-only-when-known.md) are listed apart.
