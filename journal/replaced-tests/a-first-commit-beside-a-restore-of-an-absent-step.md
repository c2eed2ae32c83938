# The check of timers forbade a takeover's first commit after a restore of an absent step

[Seed 99009754](../bugs/a-takeover-commits-after-a-restore-that-raised.md) failed for a commit that the manual demands. [The excuse for that commit](a-first-commit-beside-a-named-restore.md) required every restore since the snapshot to have returned. A restore that names a step now also counts if it has raised `NotFoundError`. All other conditions stay: the commit is the launch's first, is owed, and was begun before any rank had that answer. Any other error, and a `NotFoundError` of a restore that names no step, still excuse nothing.

**Can a history that breaks a promise pass the new check and fail the old one?** The two differ only where a named step was absent. The old check passes the same commit if that step is there and the job loads it. A job that has loaded nothing has gone back no further than that.

`test_first_commits.py` has the story with `ABSENT`, which fails with the old check. It also plants a commit that nobody owes, and an owed one that a timer begins after the restore has raised. Both are still violations. The seed's trace is unchanged but for the violation.

No second reader has judged this yet.
