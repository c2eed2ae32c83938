# A rewind to a negative step had every daily checkpoint deleted

**Who found it.** A reviewer and two independent testers, each alone.

**How it showed.** After `rewind RUN -- -2000`, the next commit deleted all daily steps that had led to that one. A `copy` of step 500 became the latest, a first save below 2000 was not refused, and Transformers could load the best step of the other history. Another tester found that a rewind to the latest step cost the higher daily steps from before a rollback.

**Cause.** The rules compared the step's name, -2000, with the other steps as if it were its progress.

**Fix.** They ask [the record's history](../a-run-records-its-history.md), and compare the step that was saved. So do the archive's test for a store that is behind, the loss of a step, and imports. Transformers finds its best step in the history, and if that has been replaced, it warns and keeps the last weights.

**Cost.** None beyond that of the history itself.

**Test.** `tests/unit/test_history_of_a_run.py`, `test_released_stores.py`, and `check_a_return_to_a_step_that_has_made_way` in `tests/trainers/transformers_differential.py`.
