# A second `flush` missed a save

Suspected by a reader of the fixes to snapshots, and shown in the simulator.

**How it showed.** One `flush` was waiting for the silent host of another launch. The job then staged a save while its hosts were cut off, and died. A second `flush` exited with 0 at the step before, and the save committed later.

**Cause.** The leader kept one start and one count of silence for all flushes of a launch. So the second took what the hosts had said before it began for news, and did not give them its own 10 s.

**Fix.** Each flush sends a random id, under which the leader keeps its wait until it has not asked for 3 s.

**Test.** `test_a_second_flush_does_not_count_the_time_that_the_first_has_waited` in `tests/simulation/cases/test_short_waits.py`.

**Cost.** Protocol: `Flush` gains `id`.
