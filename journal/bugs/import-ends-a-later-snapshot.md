# An import ended a later held snapshot

**Who found it.** The simulator, with seed 93000121.

**How it showed.** An import of step 1 began in a run that had snapshots and no commit. The job held step 3 just before it heard of the fence. The leader changed, the operator interrupted the import, and its commit landed 0.26 s into a restart's restore. That restore got step 1.

**Cause.** An import's step was compared only with committed steps, and its commit ends the snapshots of all older launches. Had step 3 been committed first, the import would have needed `--overwrite`. The interruption only made the loss visible, since [the checker excused](../replaced-tests/an-import-behind-a-held-step.md) every import that had been confirmed.

**Fix.** Without `--overwrite`, the leader refuses an import below a snapshot that can still commit, as it refuses such a `copy`. It checks before the fence, so that a live job goes on, and again at the commit. A new leader first waits for the job's hosts, for a minute at most.

**Two more forms.** In a folder or a bucket the import has a coordinator of its own, which hears none of the job's hosts. And an independent tester paused a dead job's agents on servers and restarted the coordinator. The import waited its minute and then ended step 50, since the leader passed over a snapshot whose step it did not know.

The import now sends `CheckImport` to the run's leader before the fence, and in a folder or a bucket again before the commit. With no leader in reach, the record decides. A step that stays unknown for a minute refuses the import. `copy` goes by the same function, `snapshots_beyond`.

**Test.** `tests/simulation/cases/test_imports_behind_snapshots.py`.

**Cost.** If the job passes the import's step just as it is fenced, the job ends and the import is refused too. After a job that took snapshots was killed with all its agents, or from a machine that cannot reach a running one, an import may need `--overwrite`, whatever its step.
