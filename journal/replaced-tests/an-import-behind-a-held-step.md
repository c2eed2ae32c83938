# An import behind a held step

The simulator let any import's commit excuse the loss of a fenced job's held snapshot. After seed 93000121, that was extended to an import which was interrupted, and which committed during the restore that returned it.

But a held snapshot may give way only to a newer step, or to the user's own wish. So an import below the job's newest held step now excuses nothing, unless it has `overwrite`. This adds a condition, and removes none.

In `tests/simulation/cases/test_imports_behind_snapshots.py`, `test_the_checker_sees_an_import_end_a_later_snapshot` puts [the bug](../bugs/import-ends-a-later-snapshot.md) back, and requires a violation of the fifth promise.
