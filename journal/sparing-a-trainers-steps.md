# Sparing a trainer's steps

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

The list does not travel with a copy or into an archive. A Trainer that resumes there spares its best step again, if that store has it.
