# An import ended a later held snapshot

**Who found it.** The simulator, with seed 93000121.

**How it showed.** An import of step 1 began in a run that had snapshots and no commit. The job held step 3 just before it heard of the fence. The leader changed, the operator interrupted the import, and its commit landed 0.26 s into a restart's restore. That restore got step 1.

**Cause.** An import's step was compared only with committed steps, and its commit ends the snapshots of all older launches. Had step 3 been committed first, the import would have needed `--overwrite`. The interruption only made the loss visible, since [the checker excused](../replaced-tests/an-import-behind-a-held-step.md) every import that had been confirmed.

**Fix.** Without `--overwrite`, the leader refuses an import below a snapshot that can still commit, as it refuses such a `copy`. It checks before the fence, so that a live job goes on, and again at the commit. A new leader first waits for the job's hosts, for a minute at most.

**What is left.** In a folder or a bucket the import has a coordinator of its own, which hears none of the job's hosts, so the bug is open there. A cure to try is to ask the run's leader before the fence and before the commit.

**Test.** `tests/simulation/cases/test_imports_behind_snapshots.py`.

**Cost.** If the job passes the import's step just as it is fenced, the job ends and the import is refused too. If the leader has heard no host of a job that took snapshots, an import commits up to a minute later. That minute is plain time since this leader granted the upload, so an outage within it counts.

**A form on servers is open too.** An independent tester of the fix paused a dead job's agents and restarted the coordinator. The import waited its minute and then ended step 50, with no warning. `newest_unsaved_step` passes over a snapshot whose step is not known, where `copy` refuses. `test_an_import_ends_no_later_snapshot_of_hosts_that_a_new_leader_has_not_heard` is expected to fail.
