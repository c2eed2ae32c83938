# A takeover's first snapshot commits after a restore that has raised

**This is settled: [the check was wrong](../replaced-tests/reads-end-no-work.md).** The simulator found it, in seed 99009754.

**How it shows.** A job that had taken a run over owed a first commit. Its restore of a named step raised `NotFoundError`, and its snapshot of step 5 committed afterwards. The check `timer` forbids a commit after a restore while the job is well.

**Cause.** It is not settled. The system keeps a requested commit across a restore that does not rewind, on purpose. The check excuses that only if the restore has returned, so the check may be wrong. [A wider excuse](../replaced-tests/a-first-commit-beside-a-restore-of-an-absent-step.md) was taken out, since it also passed a false `NotFoundError`.

**Test,** expected to fail. `tests/simulation/test_open_seeds.py`.
