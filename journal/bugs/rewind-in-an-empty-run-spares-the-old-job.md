# A rewind in an empty run spared the older job

Found by a tester of the fixes to rewinds (`rewind_in_an_empty_run_spares_the_old_job`).

**How it showed.** A job held a snapshot and had no commit. A new launch called `restore(state, rewind=True)` and got `None`. The snapshot was rescued all the same, and the next start resumed from it. If the old job still ran, it could go on committing.

**Cause.** A rewind took the run over only if it found a checkpoint.

**Fix.** A rewind that names no step takes the run over in any case. One that names a missing step raises, and still fences nobody.

**Test.** `test_it_discards_the_snapshot_of_an_older_job_too_unless_it_names_a_step_and_so_raises` in `tests/simulation/cases/test_first_rewind.py`.

**Cost.** A script that passes `rewind=True` at every start now discards its first snapshot, as it does every later one. The fence [needs a commit's witnesses](a-rollback-undoes-a-rewinds-fence.md).
