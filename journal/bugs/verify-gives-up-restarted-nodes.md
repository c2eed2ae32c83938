# `verify` called an intact step unrestorable during a rolling restart

**How it showed.** Two nodes of three were restarted in turn during a `verify`, which then said that the step may not be restorable. A reading of the code suggested it, and the test below showed it.

**Cause.** A node that was silent once counted as silent to the end, so absences at different times added up.

**Fix.** A segment with a silent node stays in question for the next look, as one with a moved copy does. That look asks the node again if the leader has it as up. A node that is then silent again without one answer is given up.

**Test.** `tests/simulation/cases/test_verify_restarts.py`.

**Cost.** With a node down, `verify` takes a second more. With one that only the leader can reach, it waits for it twice.
