# A restore reported a loss while the leader was silent

**How it showed.** The second reader of the fix for seed 14005610 paused the leader, where that fix's test kills it. The restore raised `DataLossError` after 2 s, for a step that was intact.

**The cause.** A fetch that fails asks the leader where the fragments are now, since repair may have moved them. That fix kept the other fetches from reporting a loss once this question had failed.
But a silent leader takes 3 s or more to fail. Meanwhile the other fetches took the placements for fresh, and used up their five tries on them. It needs six or more fetches at once, as any large restore has.

**The fix.** A fetch that fails waits for the question that is under way, and the age of the placements counts from its end.

**The test** is `test_nor_does_it_while_the_leader_is_silent` in `tests/simulation/cases/test_seemingly_lost.py`.

**What it costs.** Nothing while reads succeed. A fetch that has failed may wait for the leader one try earlier than it did.
