# `rm --lost` drops a `keep` that has yet to reach the archive

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

An independent tester found it.

**How it showed.** A job archived three steps and ended. An operator kept the second, the store lost it, and the operator gave it up with `rm --lost`. Two commits later the archive had retired its copy, in silence. If a job ran between the `keep` and the `rm`, the copy stayed. An upgraded store is in the same state, since the earlier release brought no `keep` to an archive.

**Cause.** `Run.lost` only stops an archive from releasing a mark that it has. Neither `_marked_after` nor `History.lacking_in` gives a mark to a step that the store no longer lists.

**Fix.** As a copy opens, the archive keeps each step that its source lists as lost, unless that has a mark already or somebody has released it there. The first fix only spared it, which [was not enough](late-keep-of-a-lost-step-only-spares.md).

**Test.** `test_the_archive_keeps_the_only_copy_of_a_kept_step_that_is_given_up` in `tests/integration/hosted/test_lost_steps_and_full_folders.py`.
