# `keep` confirmed a step that a rewind had passed, and its bytes were then replaced

> **Replaced in part.** A rewind [no longer lifts the protection](a-save-replaces-a-kept-step.md) of any step that an operator has kept.

**How it showed.** The review of 9c4015d rewound a run to step 1, and kept step 3 to study it. `keep` said that the step was kept until `--undo`. The job trained step 3 again, and the old bytes were deleted.

**Cause.** A rewind lets a job replace the kept steps that it goes past, and the record did not say whether a step was kept before the rewind or after it.

**Fix.** `Run.kept_abandoned` lists the checkpoints that were kept while they were already abandoned. They are protected like any kept step, also after further rewinds, since a script may repeat its rewind at each start. They still count as abandoned for retention.

**Test.** `tests/unit/test_kept_after_a_rewind.py`. The simulator's check of retention no longer lets a save replace such a step, which only makes it stricter.

**Cost.** The run's record has a new field. The job's save of that one step fails, and the job goes on.
