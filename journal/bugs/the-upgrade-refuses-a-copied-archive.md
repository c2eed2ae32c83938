# The upgrade refused a job whose archive had got its latest step from `copy`

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**Who found it.** An independent tester, on real processes. The released code lets that job in.

**How it showed.** Under the release, step 20 was copied to the archive by hand, and the store later retired it. After the upgrade, the job's constructor said that its run did not continue the archive's.

**Cause.** [The rule for older archives](../descent.md#archives-from-before-record-format-7) asked for a flag that only a job's copy set.

**Fix.** It holds for every older record whose latest is a copy. As before, the archive then retires none of the steps that it had.

**Test.** `test_an_older_archive_whose_latest_came_by_the_verb_takes_the_run` in `tests/unit/test_ancestry.py`.

**Cost.** None.
