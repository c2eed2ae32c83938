# The Trainer could not go on from an older step

An independent tester found this by reading the code.

**How it showed.** After `resume_from_checkpoint=STEP`, three or more commits back, the first save was refused.

**Cause.** Only a rewind lets a job undo that much, and the Trainer had no way to ask for one.

**Fix.** `train` takes `rewind=True`. Naming a step does not imply it, since a rewind discards the run's snapshots.

**Test.** `check_going_back` in `tests/trainers/transformers_differential.py`.

**Cost.** None.
