# Sparing a trainer's steps

> **Replaced in part.** An archive now [gets every spared step](archives-in-doubt.md), and the mark [travels with `copy`](bugs/a-copy-loses-its-marks.md).

Trainers decide by themselves which checkpoints go, and spare the best. The adapters left that to `keep_last`, so an independent tester found the best step gone at the end of plain runs.

| Option | Verdict |
|---|---|
| Call `keep` for the best step, and undo it later. | A job can die between the commit and the call. Undoing would also undo an operator's `keep`. Not built. |
| Keep all steps, and let the adapter remove them. | Committed snapshots would pile up, and each adapter would have to know every rule of retention. Not built. |
| Each save lists the steps that stay. | That is atomic, but the list grows with the run and would travel with each attempt. Lightning also names what goes only after its save. Not built. |
| Each save carries one flag, and the trainer releases steps later. | Chosen. |

The flag is part of the attempt, so the transaction that commits a save also spares it, even if the job is dead by then. The run's record lists such steps apart from the kept ones.
A release retires the step at once, unless another rule keeps it. A crash can so only leave a step too many.

The first version released steps only after a commit of its own job. The differential test showed a step left over in 2 of the first 32 seeds, in which a job died after its last save and its restart had nothing more to save. So a Trainer that resumes from the latest step releases too.

The limit stays the run's `keep_last`, which bounds the committed snapshots. So a run may have one step more than Transformers would, which counts its best step towards the limit.

The list does not travel with the verb `copy`. A Trainer that resumes there spares its best step again, if that store has it.

## In an archive

At first the list did not reach an archive either, which [retired the best step](bugs/an-archive-retires-the-best-step.md).

| Option | Verdict |
|---|---|
| Do as for kept steps. | Those did not reach it either, which was the same bug. |
| Each copy carries its own flag, and releases are sent on. | A release that is missed in an outage leaves a step for ever. Not built. |
| Each copy carries the identities of all spared and kept steps, which replace the archive's list. | Chosen. The archive then spares no more than its source does. |

Two cases would still have lost a best step.

- The trainer may release it between the pin of the step that names it and the reading of the list. So the archivist also reads the list before it pins.
- A store that was lost is begun again from a copy of the archive's latest, and lacks the best step. `Run.inherited` has the lines that came with a copy, and the archive releases none of their steps. So each copy back may leave as many steps as were spared at that time.

An archive [still lacks a best step that falls between two copies](bugs/an-archive-lacks-the-best-step.md). A plain `rm` counts as a release, and [`rm --lost` does not](bugs/absence-was-taken-for-a-release.md).
