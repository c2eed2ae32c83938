# An import ended a staged save, or a snapshot of its own step

An independent tester found this, on real processes.

**How it showed.** A job called `save(100)` and died. During the upload, an import of step 50 without `--overwrite` committed, and the restart got that. An import of step 100 likewise took the place of a held snapshot of 100.

**Cause.** [The import's guard](import-ends-a-later-snapshot.md) looked only at snapshots, and only at later ones.

**Fix.** It also counts a job's save that all ranks have staged, and work of the import's own step. Another import's save does not count, so that a killed one holds up no second try.

**Test.** The last two in `tests/simulation/cases/test_imports_behind_snapshots.py`.

**What is left.** By reading, the guard knows only the saves that hosts have reported to a leader in the import's reach. It waits for unheard hosts only if their job took snapshots.

**Cost.** Such an import needs `--overwrite`.
