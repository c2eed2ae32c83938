# Servers refused `rm --lost` for a step that had rotted

**How it showed.** An independent tester found it on real processes. The same block had rotted in all three fragments. `copy` exited with 7 and advised `rm --lost`, which exited with 6, even after `verify`.

**Cause.** The leader counted damaged fragments as present, since their good blocks may be enough.

**Fix.** It reads each segment that has too few intact fragments, and takes the step for lost if that read finds a loss. The advice names `verify`, which makes the nodes look.

**Test.** `test_a_step_that_has_rotted_on_nodes_can_be_given_up_and_copied_again` in `tests/integration/hosted/test_copy.py`.

**Cost.** For `rm --lost`, those segments pass through the leader, until the first that is lost.
