# The migration brought back a step that a rewind had gone past

**Who found it.** An independent tester, before the change that caused it was released.

**How it showed.** A run of record format 6 had been rewound from a kept, diverged step 30 to step 20. At the first commit after the upgrade, step 30 became the daily checkpoint, and 20 was deleted.

**Cause.** Format 6 did not record when a step was abandoned. `history.infer` took the step for abandoned just now, made it the parent of later ones, and so took the mark back.

**Fix.** An abandoned step leads only to abandoned ones. A mark is taken back only in a record that shows a negative step or a rewind to one, and that dates the mark or is an archive's.

**Cost.** A run that has forgotten its rewind to a negative step keeps the marks that release 0.2.0 gave it.

**Test.** `test_a_step_that_format_6_has_abandoned_stays_so` in `tests/unit/test_history_of_a_run.py`.
