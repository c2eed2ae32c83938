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
