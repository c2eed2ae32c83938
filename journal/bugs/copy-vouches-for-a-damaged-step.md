# `copy` succeeded for a step that the target could not restore

**How it showed.** An independent tester deleted a file of a copied step, and ran `copy` again. It exited with 0. The developer then found the same for a piece that had rotted between two tries of an interrupted copy.

**Cause.** The target's record was taken as proof of its bytes.

**Fix.** The verb pins and reads a step that is already there. If that fails it exits with 7, and says how to replace the step. In a folder or a bucket it also reads the pieces of an earlier try, and copies the damaged ones again.

**Test.** `test_a_step_that_is_damaged_in_the_target_does_not_pass_for_copied` and the two tests after it, in `tests/integration/hosted/test_copy.py`.

**Cost.** A repeat reads all that it finds. A job's archivist does not, since it finds the latest step there after most restarts, and one host would read the whole checkpoint each time. `verify` checks an archive.
