# The check of timers forbade a takeover's first commit after a restore of an absent step

[Seed 99009754](../bugs/a-takeover-commits-after-a-restore-that-raised.md) failed for a commit that the manual demands. [The excuse for that commit](a-first-commit-beside-a-named-restore.md) required every restore since the snapshot to have returned. A restore that names a step now also counts if it has raised `NotFoundError`. All other conditions stay: the commit is the launch's first, is owed, and was begun before any rank had that answer. Any other error, and a `NotFoundError` of a restore that names no step, still excuse nothing.

**Can a history that breaks a promise pass the new check and fail the old one?** The two differ only where a named step was absent. The old check passes the same commit if that step is there and the job loads it. A job that has loaded nothing has gone back no further than that.

`test_first_commits.py` has the story with `ABSENT`, which fails with the old check. It also plants a commit that nobody owes, and an owed one that a timer begins after the restore has raised. Both are still violations. The seed's trace is unchanged but for the violation.

## The verdict of a second reader

**Yes, so the change is taken out.** The two checks differ wherever a named restore has raised `NotFoundError`, and not only where its step was absent. `has_found_nothing` records the class of the error alone, and no check of the simulator asks whether that answer was true.

The reader planted this in the story of `test_first_commits.py`. Step 1 is committed and retained. A job that owes its first commit restores step 1 by its number, and gets `NotFoundError`. That breaks the promise that every committed checkpoint restores. The old check reports `timer`, and the new one reports nothing.

The old check catches this only by the way. If the job owes no commit, the same false answer passes both, so the simulator has that gap with either check. The reader found no fault with the commit in a history whose step really is absent. An excuse that requires the step to be absent from the history's commits may be as strict as the old one. It would need a second reader of its own.

### Other changes to tests

None of these lets a broken promise pass.

- **51324bce** turns an expected failure of `test_rescue.py` into a plain assertion, with the same story, limit and step. It also adds a test.
- **55059244** adds two seeds to `test_open_seeds.py` as strict expected failures. Its new assertion makes any other violation a real failure, where the mark used to hide it.
- **66b1da88** gives the checkpoint of `test_late_spare.py` an identity, which the leader now reads in place of the serial. A real checkpoint always has one, and the assertions are unchanged.
