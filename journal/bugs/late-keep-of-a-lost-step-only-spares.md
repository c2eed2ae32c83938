# The only copy of a kept step is merely spared in the archive

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**Who found it.** An independent tester.

**How it showed.** An operator kept a step that the archive had. The store lost it before any job had brought the mark there, and the operator gave it up with `rm --lost`. The archive then listed its copy as spared for a trainer, and lost it in two ways.

- After a rewind, a job saved that step again. The archive replaced its copy, and `close` returned. If the mark had arrived in time, the archive refused the new save.
- Transformers' Trainer went on with the archive as its store, and its `save_total_limit` retired the step. If the mark had arrived in time, the step stayed.

**Cause.** `Run.lost` does not say whether a step was kept or spared, so `marks.follow` gives the weaker mark. A spared step bars no new save, and a trainer takes every spared step for its own. For the same reason `keep --undo` in the archive does not release the step, although it says that it may go.

**Fix.** The archive gives the stronger mark, and does so before it judges the offered step. So even the first copy after the loss cannot replace it. The cost is that a step which a trainer spared late, and then lost, is kept too, until `keep --undo` in the archive.

**Test.** `tests/integration/hosted/test_late_keeps_of_lost_steps.py` shows the first way.
