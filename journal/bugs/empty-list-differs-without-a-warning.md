# A list that was empty on one rank was not compared

This covers `empty_list_differs_without_a_warning`, which the review of 9c4015d found.

**How it showed.** `[]` on rank 0 and `[1, 2]` on rank 1 committed with no warning, and both ranks got `[1, 2]`.

**Cause.** The planner dropped the rows of an empty list beside any other kind of entry.

**Fix.** Beside a plain value, an empty list is a copy like any other. The save warns, and the lowest rank's copy is saved.

**Tests.** `tests/integration/restore/test_nothing_in_silence.py`.

**Cost.** If the lowest rank has the empty list, that is now what is saved.
