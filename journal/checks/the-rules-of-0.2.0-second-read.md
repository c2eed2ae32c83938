# The rules of 0.2.0, read a second time

A second reader, who wrote none of it, judged the checks that these rules changed, and the entries that left the known issues. "Ran" means a test or a program was run for this page. "Read" means it was not. The verdicts are of the code as it was then.

## What failed

| Case | What happened | How |
|---|---|---|
| A restart loads `"held"` through `dcp.load` or a read-only Checkpointer, in a folder, after its job was killed with its agent | It raises at its `timeout`, and nothing in such a program gives the snapshot up. The last release loaded the last commit after 82 s, with a warning. So this entry left by refusing what worked. | Ran, on both releases |
| An optimizer's state starts from a teacher's weights, under Lightning | We overwrite the teacher, and Lightning's file does not. The comparison had been with DCP alone, but Lightning's DDP uses `torch.load`. Transformers' adapter is right. | Ran |
| An endless stream with a length counts its passes in its state, and Lightning resumes from an epoch's last batch | We lose a batch, and Lightning's file is exact. The old entry named such a stream, and the comparison had none. | Ran |
| Lightning resumes from a snapshot that the last release took between epochs | Four loaders still lose an epoch or more in silence, where the file is exact. One that the last release resumed exactly now raises. The old entry said "or an earlier release saved it", and that half was dropped. | Ran, on both releases, for all loaders without workers |
| A commit outlives a rollback, under `keep_last=1` | It retires the step that the job went back to if that is itself a rescue, as it often is after a restart. With 2 or 3 the step stays. | Ran, in the simulator |
| A job starts while a reader that may only read is restoring | The reader can reach the job, but loses its step in 6 of 20 timings. In those the job saved within a second of its restore, where the test waits 10 s. | Ran, in the simulator |

## The checks

The question is whether a history that breaks a promise can pass the new check and fail the old one.

| Check | Verdict | How |
|---|---|---|
| The simulator's "timer" | **It could, and is narrowed.** It passed a commit that was due without asking whether that counts as a rescue. A planted bug that retires the step which the job went back to passed every check, and only one scripted test caught it. That bug is now `late-commit-retires`. | Ran |
| The same, for a timer that ignores restores | Accepted. It is still found, but after 51 seeds where it took 3, since most such commits are now allowed. | Ran, on both releases |
| The history checker's "rollback" | Accepted. It now says nothing of launches that commit every 0.3 s or less, for which a commit is always due, and is unchanged for the rest, unless they hang for 30 s. | Read |
| "outcome in doubt" | **Narrowed.** It also excused a restore that raised so. Any earlier fault of the launch counts as its cause, which is wide, but the error returns no step. | Ran |
| "retry ahead of a rank" | Accepted. It needs the text, an earlier error and a rank that is late. | Read |
| Lightning's comparison | **Narrowed.** Any wrong rows passed if Lightning's file raised. No case did that, and now both must raise or neither. | Ran, for the inexact cases |
| The excuse for a skip beside a silent host | Accepted. It never ends if the other rank has died, but no snapshot can then be whole. | Read |
| The models of retention | Accepted. They forbid more, and the bound on rescues grows only by steps that the rule keeps. | Read |
| The travels between archives | Accepted. The rule lets more jobs in, and the check of what an archive may lose is new. | Read |
| The excuses for readers of `"held"`, and "one outcome" | Accepted. They excuse less. | Read |
| The tests of the minute, of outcomes in doubt, and of snapshots that are only staged | Accepted. Their waits are longer by the rule, and no step is lost that was not before. | Read |
| A reader's two restores within 1 s | Accepted, though the bound grew by 0.5 s. The lease's record forces that. | Read |
| `test_retention_spares_a_step_that_is_being_read` | **Its workload changed,** since the job now runs first. The test of a job that begins later misses the window above. | Ran |
| The tests of values that differ | Accepted. Each demands one value or a refusal. | Read |

## What the trainers' own files do too

| Case | Verdict | How |
|---|---|---|
| A constant is overwritten | True of DCP, and false of Lightning's file. | Ran |
| A count on another world size, copies that DCP's planner drops, parameters that nothing names, a handler's save, a mistyped folder | Each test runs both, and the manual has a line. | Ran |
| A loader that was saved without its number of replicas | It equals DCP's. Such a step is also refused where the world size changes and the replicas do not, which DCP gets right. That refusal is older than these rules. | Ran the first, and read the second |
| Accelerate's dispatcher, and torchtitan's count of tokens | Each test runs both, and the manual has a line. | Ran |
| Lightning's streams and loaders, a save on an exception, a file saved after `fit`, `estimated_stepping_batches` | They hold, but for the two cases above. Batches that change in place or have a class of their own had no test, and are exact. A stream beside another loader does no worse than the file. | Ran, on one rank |

## The limits and their proofs

| Limit | Verdict | How |
|---|---|---|
| A request that a backup overtakes | It is beyond the model. "No design can prevent it" says too much, since some buckets can delete by an object's generation, which a backup does not keep. | Ran its test |
| A backup beside a current disk | The proof holds if an old disk counts against the parity. The fault model allows one old disk besides that many lost ones, which no stripe can survive, so its words promise too much. | Ran its test, and read the model |
| A rollback through an open reader, agents that all pause, an expired key | The proofs hold. | Ran their tests |
| Both copies are lost | It holds, but the rack that has all of a job's hosts is one rack. That job hears `held`, though the fifth promise defines the word by a copy in another rack. Only the limits say so. | Ran its tests |
| Sound memory, and a device's write | It holds. A memory folder must be a tmpfs, so no disk lies before the first checksum, unless the host swaps. The third promise is weaker than it was, and says so. | Read |
| Mounts that cache | The proof holds, but covers more than the manual said. "The same moment" is as long as the mount caches, so it includes a quick restart on another host. The manual now says that. | Read |
| The second promise | A new sentence had made "it is lost" mean the reader. That is mended. | Read |
