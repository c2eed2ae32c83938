# A second copy of a step left its `keep` behind

**Who found it.** An independent tester, on real processes.

**How it showed.** A step was copied, then kept, and copied again with exit code 0. The source was deleted, and retention in the target took the step.

**Cause.** The marks came only with the commit of a copy, and a step that is there already has none.

**Fix.** Opening such a copy brings them too.

The tester also showed an archive that retired a step of `keep_every`, since the run had just been moved and had no such retention yet. That mark now comes with the step too.

**Tests.** `test_an_archive_keeps_a_periodic_step_of_a_run_that_has_just_been_moved` and `test_a_second_copy_of_a_step_brings_its_keep` in `tests/unit/test_ancestry.py`.

**Cost.** None.
