# A lost mount freed the step that a branch starts from

**Who found it.** An independent tester, on real processes.

**How it showed.** Another store showed at the folder's path on the coordinator's host for 3 s, during a save of the parent. Retention later deleted the branch's step, and the branch's restart raised.

**Cause.** The parent read the branch's records in whatever storage answered, and took their absence for a removal.

**Fix.** Another run's records count only if the coordinator's own run is in sight before and after it reads them.

**Test.** `test_a_branch_that_a_stand_in_lacks_keeps_its_step` in `tests/simulation/cases/test_stand_ins.py`.

**Cost.** Two small reads for each branch without a commit, at each commit of its parent.
