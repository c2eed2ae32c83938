# A kept step was not kept in another store

Two independent testers found this.

**How it showed.**

- A run was moved with `copy`, step by step. Its next commit deleted the steps that an operator, `keep_every` and the trainer had kept.
- A trainer went on in the archive, and its rotation deleted a step that an operator had kept. A job in a new store could replace that step too.
- After a move to a new store, the archive deleted a kept step that was over 256 launches old.

**Cause.** A plain copy carried none of these marks, and an archive turned them all into the trainer's. A step that the source did not remember counted as released.

**Fix.** Each mark goes with its checkpoint, as what it is (`records/marks.py`). A source that has gone on from a copy releases only steps that it is known to have had.

**Cost.** A copy of a kept step needs `keep --undo` before `rm`. The record has one more field.

**Tests.** From `test_a_kept_step_of_any_age_outlives_the_first_store` to `test_a_run_that_is_moved_keeps_what_it_kept` in `tests/unit/test_ancestry.py`.
