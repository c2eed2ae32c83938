# A second copy of a step left its `keep` behind

**Who found it.** An independent tester, on real processes.

**How it showed.** A step was copied, then kept, and copied again with exit code 0. The source was deleted, and retention in the target took the step.

**Cause.** The marks came only with the commit of a copy, and a step that is there already has none.

**Fix.** Opening such a copy brings them too.

**Test.** `test_a_second_copy_of_a_step_brings_its_keep` in `tests/unit/test_ancestry.py`.

**Cost.** None.
