# An import behind a held step

The simulator let any import's commit excuse the loss of a fenced job's held snapshot. After seed 93000121, that was extended to an import which was interrupted, and which committed during the restore that returned it.

But a held snapshot may give way only to a newer step, or to the user's own wish. So an import below the job's newest held step now excuses nothing, unless it has `overwrite`. This adds a condition, and removes none.

In `tests/simulation/cases/test_imports_behind_snapshots.py`, `test_the_checker_sees_an_import_end_a_later_snapshot` puts [the bug](../bugs/import-ends-a-later-snapshot.md) back, and requires a violation of the fifth promise.

## The verdict of a second reader

**No.** The change only adds launches to `_ahead_of_a_copy`, which only takes an excuse away in `_has_moved_on`. So no loss that failed the old check passes the new one.

No page explains these changes, and none hides a broken promise.

- The history checker counts an error as a wait only if a restore raised it. Any other error made that line raise `KeyError`, and now adds no time to the excuse.
- The planted bug `new-leader-awaits-no-hosts` follows a changed line of the source, and removes it as before.
- The planted bug `recover-fences-a-bare-majority` differs only with no voters, where its quorum is now 1, like the real one. The same violations must catch it.
- `test_record_format.py` counts 180 fields in format 7, which is unreleased.
- `workload.py` changes a docstring. The other older files without a page only gain tests.
