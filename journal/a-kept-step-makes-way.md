# A kept step makes way for a job that has been rewound

**The problem.** An operator keeps step 2000, and later rewinds to 1000. The job's new step 2000 [must not replace the kept one](bugs/a-save-replaces-a-kept-step.md), so its save failed. With `commit` the job died there, and so did each restart, until somebody gave the kept step up.

**The rule.** The change that commits the new step gives the kept one another number, which is -2000 or the next free one below. It stays kept, and no byte moves. The record notes what it was `saved_as`, and a restore returns that, so a branch or a rewind resumes at 2001. The save warns, and so does each restore that names 2000. An archive renumbers its copy when it hears the next offer, and so do [two lines that are joined](forks-on-mounts-that-cache.md).

Two saves have been promised one number, so one must give it up. These were weighed on paper:

| Option | Why not |
|---|---|
| `commit` skips the step with a warning | It would return with nothing saved. If that step is the job's last, its result is gone. |
| The new save gets the other number, as with Lightning's `-v1` | Trainers resume by number, and would get the history that the rewind has left. |
| A second list of checkpoints, with an option to name them | Every verb, adapter, repair and archive would need to know of it. A number is what all of them take already. |
| Copy the kept step to another run | That moves the whole state at a rewind, and a run's token may not write another run. |
| Refuse the rewind | It should work, and a script's `rewind=True` would die in place of its `commit`. |

**What it costs.** A note that says "the best step is 2000" is out of date afterwards, and only the warning and `ls` say so. `steps()` lists the negative number.

**What stays.** Without a rewind, a save of a kept step still fails: that job may be a slip, and nobody has said that the run has left the step. So `keep` [still waits for a held snapshot](keep-and-snapshots.md). An evaluator's `keep` of a step that has been replaced [still raises](bugs/a-repeated-commit-refuses-a-keep.md). We could renumber that one too, but the evaluator would then take the step for kept under a number that retention may take.

## The checks that changed

Four tests demanded that the save fail after a rewind. They now demand that it commits, and that the kept serial stays, or else that it fails where there was no rewind.

The simulator's auditor first checks each new number: the step was kept by an operator, a rewind had gone past it, this very change commits it anew, and nothing else of its record differs. It then applies all its old checks to the checkpoint under that number.

*Can a history that breaks a promise pass the new check and fail the old one?* Only one in which a kept step has been renumbered in just that way, which is the new promise. If its serial goes, or it is no longer kept, the old checks fail as before.
