# `up` never served again after a drain

**How it showed.** The review of 9c4015d found it. `up` waited for the drained node for 120 s, and gave up.

**Cause.** It counted the nodes that were up.

**Fix.** It waits until each of its own nodes is up or drained.

**Test.** `tests/integration/admin/test_up_among_others.py::test_up_serves_again_after_a_drain`.

**Cost.** None.
