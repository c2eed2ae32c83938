# A step that was fetched back made the archive refuse the job

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**Who found it.** An independent tester, on real processes. The released code lets that job in.

**How it showed.** A run at step 50 was rewound to 10. Step 20 was then copied back from the archive, and the next job's constructor said that the run did not continue the archive's.

**Cause.** A copy that becomes the latest [replaces the run's lines](../descent.md), so the run forgot that a user had left step 50.

**Fix.** The lines stay if the run has had that very checkpoint, and it descends from the run's latest. Such a copy overtakes no fork.

**Test.** `test_a_step_that_is_fetched_back_after_a_rewind_does_not_shut_the_archive` in `tests/unit/test_ancestry.py`.

**Cost.** None.
