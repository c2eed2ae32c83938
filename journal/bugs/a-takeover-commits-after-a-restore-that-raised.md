# A takeover's first snapshot commits after a restore that has raised

The simulator found it, in seed 99009754.

**How it showed.** A job that had taken a run over owed a first commit. Its restore of a named step raised `NotFoundError`, and its snapshot of step 5 committed afterwards. The check `timer` forbids a commit after a restore while the job is well.

**Cause.** The check was wrong. The job had resumed from a snapshot that the old job then freed, so [the manual](../../docs/limits.md) asks for its first commit at once. The upload opened at 22.50 s. Two leaders in turn requested it as owed, at 22.75 and 23.27 s, and the restore began at 23.36 s. The check excused such a commit only if the restore had returned.

**Fix and tests.** The store is unchanged, and [the check is replaced](../replaced-tests/a-first-commit-beside-a-restore-of-an-absent-step.md).
