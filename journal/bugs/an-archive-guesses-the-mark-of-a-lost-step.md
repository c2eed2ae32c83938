# An archive guesses the mark of a lost step

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

Found by an independent tester.

**How it showed.** An archive spared a step, or kept it for `keep_every`. An operator kept the step in the first store, which lost it before the job's next copy. After a rewind, a new save replaced the archive's copy without an error. A Transformers Trainer that went on in the archive released and retired such a step.

The opposite happens too. A step that was only spared, and was lost before the archive heard of that, is kept there. The archive then refuses a new save of it until `keep --undo`.

**Cause.** `Run.lost` does not say whether a step was kept or spared. `marks.keep_lost` keeps those that have no mark in the archive, and leaves the others as they are.

**Test.** `tests/integration/hosted/test_other_marks_of_lost_steps.py` shows both.

This is open.
