# Lightning's place in the data, beside its own files

**The problem.** Ten known issues described loaders that a resumed Lightning job read from the wrong place. Each earlier fix had added a guess, and a tester had then found its exception. A loader's state says neither whether it counts the last batch nor whether its pass has ended, so no rule is exact for all loaders.

**The contract.** A job resumes exactly wherever it does with Lightning's own files. Where it does not, the files must lose or repeat at least as many rows. A new case is a bug only if it breaks that, and the code for the place grows no further.

**The comparison.** `tests/trainers/test_lightning_places.py` resumes 56 loaders from nine kinds of save, and compares the batches with an unbroken job's.

| Of 504 resumes | We are exact | We are not |
|---|---|---|
| Lightning's files are exact | 196 | 0 |
| They are not | 216 | 92 |

So handing the loaders back to Lightning, which would delete about 670 lines, would spoil 216 resumes. The test lists the 92, so that none of the others can be lost unnoticed. It runs Lightning's files only for those, and takes about 11 s for a loader.

**Snapshots between epochs broke the contract.** Lightning's file of an epoch's end gives the loaders no state, unless the job has `max_steps`. Our snapshot gave them theirs, and then had to guess whether the pass was over.

| Option | Result |
|---|---|
| Keep the states, and guess | Six loaders were wrong or raised where the file is exact. |
| Load no states from any such snapshot | That mends the six, but an endless stream begins again, which a snapshot used to get right. |
| Take the snapshot a step later if a loader has a state | Chosen. It is then an ordinary resume within an epoch. |

A `fit` has no later step after its last epoch, and an epoch of one step has no step within it. Such a snapshot is loaded as Lightning's file is. It still holds the states, since a longer `fit` with `max_steps` gets them from a file too. A snapshot of an earlier release may be from the middle of a job, so its states always count.

The cost is that a loader which cannot resume within an epoch no longer has a safe snapshot at each epoch's end. Every other snapshot was wrong for it already, so such a job should use only `ModelCheckpoint`. An `except Exception` is gone too, which had turned a stream's error into repeated rows.

**A second resume found one more fault.** With `max_steps`, Lightning enters the ended epoch again and saves at its end, before any batch. The loaders were asked for new states then. One stream had none and raised, and two shuffled loaders went on in another order. That save now gets the loaded states.
