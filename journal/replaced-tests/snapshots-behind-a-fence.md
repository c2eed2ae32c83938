# Tests that expected a replaced snapshot to stay

| File | Before | Now |
|---|---|---|
| `tests/integration/restore/test_held.py`, the test of a fence | Step 4, which nobody had restored, commits after the newcomer holds step 7 | Only step 7 commits |
| `test_two_writers.py`, the first test | The job skips two snapshots for an idle writer, and a restart gets step 4 | It skips none, and the restart gets step 6 |
| `test_two_writers.py`, the second test | The restored snapshot's arena returns later | It returns once a newer snapshot is held |
| `test_lasting_causes.py`, the writer that joined last | The job skips a snapshot for an idle writer | All are held |
| `test_taken_arenas.py`, the first test | The restored step 1 is kept and untouched | The newest step is kept, and no kept part is overwritten. The restart still gets step 3. |

Their stories are unchanged.

Both checkers are stricter. Once a newcomer has heard `held`, an older launch's snapshot may commit only if it was restored. The history's story for that is a violation of "order" again, and a new story allows the commit behind a snapshot that is only staged. Two planted bugs were fitted to the new source, and plant the same faults. The story of a snapshot that is taken behind a fence now breaks both "fence" and "order".

**One check allows more.** In seed 34 an import fenced a job, and a restore waited for that import and got it. The check of the fifth promise took that for a loss. It accepts any newer launch's step, but did not know that an import is one. It now accepts an import that the restore returned, and that was confirmed after the fence.

## Verdicts of a second reader

These come from reading the changes. Nothing was run.

- **The excuse for an import is not accepted.** It looks only at when the import was confirmed, so one that committed before the snapshot and was confirmed late excuses its loss. It also bypasses `_ahead_of_a_copy`. It should also require that `_replaced` is before the restore's end, and that the launch is not ahead of a copy.
- The five tests are accepted. A restored snapshot can no longer commit once a newer one is held, which the rule for held snapshots permits.
- The three endings of the second test in `test_two_writers.py` no longer show a release, since the arena has gone before them. The test of a fence no longer shows an adopted snapshot's commit.
- The other changes to the checkers only add violations. The two planted bugs are accepted.

The check for an import now has the second reader's narrower form, with which seed 34 passes.
