# One unreadable kept step kept the lower ones from the archive

**Who found it.** An independent tester, on real processes. No release had it.

**How it showed.** A kept step was damaged while a node was down. The intact kept step below it was not copied.

**Cause.** The read raised `UnavailableError`, which the archivist took for an outage of everything.

**Fix.** It goes on to the next step. If the archive itself is down, that try fails before it picks a step, which ends the pass.

**Test.** `test_an_earlier_step_that_is_out_of_reach_does_not_bar_a_lower_one` in `tests/simulation/cases/test_archives.py`.

**Cost.** While the first store's nodes are out, each step that is owed fails in turn.
