# Two mounts go on from one record

**The problem.** Host A commits and dies. Host B restarts the job while its FUSE mount still shows the records as they were. [No rule can make B resume from that commit](what-was-never-saved.md), but B also destroyed it, in three ways:

1. Its next record took the name of A's, which such a mount allows.
2. It issued the serial of A's commit again, and deleted A's files as orphans or with its own save.
3. If it saw that save as open, it aborted it, and the sweep deleted it.

**The rule.** A record that moves the run to another mount begins a *line* (`catalog/forks.py`).

- A line's records have its name in theirs, so each name has one mount, and [the proof of the numbered records](numbered-records.md) holds within a line.
- A line leaps over the serials that the other may have issued, and never declares those dead, nor the saves that were open.
- The line with the highest term is the run's. Whoever lists a lower one that has gone on takes in its commits, its kept steps, its branches and what it has declared dead. The next record stores that, and only then are the lower line's records deleted.

The commits that turn up are treated as an old job's that land behind a restart's restore. They become the latest unless the restart has committed, and a save of the same step replaces one. They are also in doubt, so retention spares them: a restart that saw no run at all would otherwise retire a long run's last steps with its first three.

On kernel file systems and in buckets no run ever moves, and the requests are the same as before. A move costs one record, and one more read for each look until twelve records have followed.

| Option | Why not |
|---|---|
| Keep the names, and write a second copy under the mount's own | The overwritten record leaves an orphan, which stops the run until somebody deletes a file. |
| A name for each mount, and none for each line | A run that returns to a mount finds its next number taken by the line that it has left there. |
| The longest line wins | Two live jobs would overtake each other, and each would replace the other's steps. |
| Only report the fork | The commits would need a verb of their own, and their space would stay for ever. |
| Never delete what another mount has written | Each restart on another host would leave `keep_last` checkpoints behind. |

## What is left

B can never tell whether it has seen A's last record, since no bound on the cache's age can be read. That leaves two choices, each between histories that B cannot tell apart.

- **A save that was open when its host died.** A may have committed it, so it keeps its space. That is one partial save for each host that is lost during an upload.
- **A step that both lines list.** A `keep` of it may be hidden. If B never retired such a step, every restart would leak, so B's retention takes it in its turn. That cost the step if it came before the mount showed the `keep`, which for the latest step takes `keep_last` commits.

A second reader found that this binds only B. A can save the step: `keep` could commit a copy of it under a new serial, which B never declares dead unseen, and which turns up like any other commit.

## Twins

That rule is built (`coordinator/run/twins.py`). A `keep` on such a mount writes three records: the `keep`, the serial of a *twin*, and that the twin is whole. Between the last two the coordinator copies the step's objects and reads them back. So a line that knows the twin's serial knows the `keep` too, and one that does not cannot delete the twin. When two lines are joined and one has retired the step, the twin takes its place. Otherwise nobody reads it, and it goes with the `keep`.

| Option | Why not |
|---|---|
| Replace the step by its copy, which takes no lasting room | Retention, rewinds and the test for a stale resume all order checkpoints by serial, so an old step would become the newest. A reader of the original would also lose it. |
| Rename or link the objects | A rename takes the step from B, which may be resuming from it. Many such mounts have no links. |
| A marker beside the step's objects | The mount hides that as it hides the record. |
| Drop the twin once a second host has seen the `keep` | A third may have an older view still. |

It costs twice the room for each kept step on such a mount, and `keep` takes as long as one write and two reads of the step. That was not timed on a real mount. If the copy fails, `keep` raises and says so, and the step stays kept on its own line. A worker's `keep` gives up at its `timeout`, while the copy goes on, and the next call waits for the same one.

## The tests

`tests/simulation/cases/test_forks.py` has mounts that show old records and overwrite names, while the saves' folders are fresh, which is the worst for deletions.

On two real mounts of SeaweedFS, two jobs that could not reach each other were started on one run at the same moment, six times. All 18 of their commits that returned were listed and verified afterwards. In five of the trials one job or both raised, as rivals may. Those mounts agree within moments, so this shows little of a cache that is long out of date.
