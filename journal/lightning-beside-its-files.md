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

**The later snapshot left a gap,** which the differential test found. For one step the newest checkpoint was `ModelCheckpoint`'s of the epoch's end. From that, a job with `max_steps` counted a step too many for its loggers. To take the count back was not enough, since that save also lacks the work of later callbacks, and one's old file was left behind. So a snapshot follows such a save at once. Both load the loaders alike, so it is never the worse one.

**A second reader found three more breaches.**

*A teacher was overwritten.* A restore fills an optimizer's fresh state in place, as DCP does, and that state may start from a teacher's weights. Lightning's file brings tensors of its own. To clear the state first would break loading code that copies into it, and to clone it would cut that code off from its other views. So the restore's one call of `state_dict()` gets copies, and the optimizer's own code does the rest. Most fresh states are empty, and cost nothing.

*An endless stream that counts its passes lost a batch.* The probe compared the state after one pass with that after two, took any difference for a stream that begins anew, and read on. So its default was the one that loses. It now begins a new pass after one read and after two, which counts equally many passes, and reads on only if both begin alike and otherwise than the old pass goes on. Batches decide before states, since a state may count rows or be coarse. In doubt it reads nothing, as with Lightning's file. The cost is a stream that is longer than it says, has random batches and also counts all its rows. It is now as inexact as with the file. That was reasoned, and not run.

*The snapshots that 09a6c82a took between epochs* lost an epoch for four of 52 loaders, and raised for one that had been exact.

| Option | Result |
|---|---|
| Load no states, as Lightning's file does | An endless stream would begin again, though its place is stored. |
| Drop a first batch that leaves the state as it was | [That guess](guessing-a-stream-s-place.md) loses a row of a coarse state. |
| Begin a new pass if this one is empty, or ends after one batch with the saved state | Chosen. The saved job began its next pass from that very state. |

A loader with a length is read one batch ahead for that, but only if its first batch leaves it with the saved state. A Hugging Face stream forgets its loaded state in a loader of the program's too. A stream that cannot be read before the epoch's hooks is read after them, without loading the state again, which was what had repeated rows. From real snapshots of that release, 51 of the 52 are now exact, and the other is not with Lightning's file either. A loader that goes back by more than a batch cannot be told from a short epoch, so every such resume warns.
