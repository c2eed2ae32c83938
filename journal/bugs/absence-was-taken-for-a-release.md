# An archive deleted kept steps that nobody had released

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**Who found it.** An independent tester, on real processes. The case of `rm --lost` was a known issue.

**How it showed.** The archive retired the only copy of a kept step after each of these:

- The first store was lost. The job went on in the archive, archived to a new store, and then got its first options back.
- The store came back from a backup that was older than the step, and the operator rewound the archive to match, or copied a later step into it.
- The step was damaged in the store, and removed there with `rm --lost`.

The reverse happened too. Once an old step had been fetched back from the archive, no release reached the archive, which then refused a new save of that step.

**Cause.** A store releases a step by no longer listing it. The archive doubted that only if the verb `copy` had brought something into the store, and then it doubted all that had led to the copy.

**Fix.** The silence of a store counts only for a step that it is known to have had. Every copy notes the lines that are new to the run, whatever its purpose, and no others. The record also lists the last 1,000 kept or spared checkpoints that were removed as lost.

A list of releases would be plainer, but a trainer releases every save, and would outrun any bound while its archive is out.

**Tests.** From `test_a_kept_step_outlives_a_return_from_the_archive_through_its_own_archive` to `test_a_store_still_releases_its_steps_once_it_has_fetched_one_back` in `tests/unit/test_ancestry.py`.

**Cost.** A step that is over 256 launches old must be released in the archive too. An archive's record grows by up to 3 kB, and the record has one more field.
