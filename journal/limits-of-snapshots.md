# Five losses that are limits, and why

> **Replaced in part.** An expired key [no longer costs the snapshot](uploading-for-a-refused-host.md). Nor does a scheduler that [gives notice](outliving-the-notice.md), or a kill that [leaves the local disks](the-local-disk.md).

These stood among the known issues, each with an expected failure. An entry may move to [the limits](../docs/limits.md) only if the fault model or [the promises](../docs/promises.md) exclude it, and a test shows what does happen. Each was run for this page, and none turned out to be a bug. A restart that loses a held snapshot must also say so, which no test of these had checked.

## A rollback through an open reader joins two tries

Rank 0 saves step 10. Rank 1 reads through a reader that was open already, and saves step 10. If that read was an evaluation, the save must commit, and if it was a rollback, it must not. The store sees the same calls in the same order, and the bytes may be any in both. [The longer argument](ordering-tries.md#what-no-store-can-know) has had a second reader, and the promises name this among what no store can know.

`test_tries.py` has both programs. With a raised `generation` the first try fails, and the second commits and restores byte for byte.

## All agents pause as a job takes its last snapshot

The restart waits 10 s for them, gets the step before, and the snapshot commits when they wake. Pauses are within the model, so this must break no promise.

- The fifth promise covers held snapshots. Only a leader says `held`, and none had heard of this one, so no rank had an outcome.
- The second promise gives the restart the last step that was committed when it asked, and it gets that.
- The late commit is of a job that is not fenced yet, and holds what all its ranks passed.
- It must not stop the restart, which has now resumed from a step that is no longer the latest. It does not, since a first save may be up to two commits behind.

To wait longer would slow every restart after the loss of all hosts, for a step that nobody was promised. `test_snapshots_left_behind.py` checks all four points, and that the next restart gets the new job's step.

## The holders' key expires

The agents live and hold the snapshot, but can neither upload it nor find a new leader. The model has no expired keys. The restart waits five minutes, as for any holders that get no further, and then resumes from the last commit with a warning. On the same hosts, it lends them its key and loses nothing.

The simulator's check of the fifth promise objects to this story, and `test_refused_writes.py` asserts that too, so the check has gained no excuse. This limit is not a law of nature: a restart that read the parts from their holders and committed them itself would need no key of theirs.

## Both copies of a part are lost

The fifth promise covers the loss of any one host or rack, and a held part has two copies, in two racks if the job names them. In each of these cases both are destroyed before a third exists, so no store that keeps two copies could return the bytes.

| Case | Why it is not one host or rack | The restart gets |
|---|---|---|
| A second host is lost 60 s after the first, while a commit takes 100 s | It is two hosts. After 250 s the same loss costs nothing. | The last commit |
| A rack that the job has not named, or that has all its hosts | No host is known to be in another rack. | The last commit |
| A preemption leaves the agents half the time of a commit, or none | All hosts go. With the time of one and a half, nothing is lost. | Nothing, since that run has no commit |
| A preemption, while a host and its partner both have slow links | All hosts go, and no other has the part to upload. | Likewise |

Each restart warns, and `test_uncovered_losses.py` checks the step and the warning. In the first case a third copy could be sent to another host while the commit runs. That would narrow the window and not close it, and would take the links that the commit needs.

## A scheduler kills the agents with their job

Slurm and Kubernetes kill all that a job has started, and an agent's copies are in its memory. The fifth promise requires that the agents outlive the job. A service agent does, and one with a memory folder even outlasts its own death. The same file tests the kill of all agents with and without such folders.

An agent that workers start has no folder by default, since nobody would start its successor, and its files would hold the host's memory for good.
