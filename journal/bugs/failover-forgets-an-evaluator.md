# A change of leader made the store forget a live evaluator

**How it showed.** The review of 9c4015d kept a read-only launch open through 64 other launches, and let one more join a new leader first. Each later restore of the evaluator raised `LaunchError`.

**Cause.** A join prunes old launches unless the leader is in touch with them, and a new leader is in touch with none.

**Fix.** For the first minute of a term, every launch that it began with counts as active, unless it has ended. That is the silence that a leader allows any launch.

**Test.** `tests/simulation/cases/test_remembered_launches.py`.

**Cost.** A run's record is pruned up to a minute later.

**A second fix.** An evaluator whose host was silent for more than that minute was forgotten in the same way. The record now keeps the last 64 read-only launches that were never seen to end, however many others come and go.
The leader writes the end of the others, [now at once](closed-launches-pile-up.md). A record can be 64 launches longer. The same test shows it, and so does `tests/unit/test_silent_readers.py`.

**What is still open.** A silent evaluator is still forgotten once 64 later ones have fallen silent too, as when their agents are killed with them. The record cannot keep every silent launch,
and a forgotten one cannot just join again, since its ranks could then get different answers to one restore. The last test of that file is an expected failure.
