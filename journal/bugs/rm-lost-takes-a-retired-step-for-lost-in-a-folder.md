# In a folder or a bucket, `rm --lost` takes a step that was just retired for lost

An independent tester found it in a record of an operator's verbs beside a job in a bucket. The release has it too.

**How it shows.** An operator runs `rm RUN 1 --lost --yes` on an intact step. While the verb reads that step, a job commits, and retention deletes it. The verb prints `Removed step 1` and exits with 0, as it does for a step that is really lost. It should refuse an intact step, or say that the run has just ceased to have it. No data is lost, since retention has taken the step anyway, but the operator is told of a loss that never happened.

**Cause.** The verb runs a coordinator of its own, which looks at the run's records only every two seconds. `_require_lost` finds the files missing and returns. The check that follows, which [mended this on servers](rm-lost-races-with-retention.md), asks the verb's old copy of the record, and that still lists the step.

**Fix.** The verb reads the newest record before that check.

**Test.** `test_an_intact_step_is_not_removed_as_lost` in `tests/integration/hosted/test_lost_beside_retention.py` lets the job commit just before the verb reads the step. In its control, retention keeps the step, and the verb refuses.
