# A failure that only a dead agent knew kept the other ranks waiting

The simulator found this on 2346c71, with seed 12314610.

**How it shows.** One rank hears that a save has failed. The others wait for its deadline, ten minutes by default, though all is well again.

**Cause.** A host may fail a save by itself until it has reported its upload. The agent of rank 1 did so at 23.49 s, while it was cut off from the leader, and was killed at 26.73 s.
A worker repeats to a new agent what it has staged and what it has refused itself, and this save was neither. So the leader never heard of the failure.

**Fix.** A worker repeats every failure that it has heard, among its refusals. A failure is final, so that is true whoever decided it, and the leader ignores one that it knows.
The leader could not infer it from the new agent's silence, since an agent finds its workers one by one.

**Test.** `tests/simulation/cases/test_untold_failures.py`, which fails on 2346c71.
