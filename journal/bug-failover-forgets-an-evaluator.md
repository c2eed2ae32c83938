# A change of leader made the store forget a live evaluator

**How it showed.** The review of 9c4015d kept a read-only launch open through 64 other launches, and let one more join a new leader first. Each later restore of the evaluator raised `LaunchError`.

**Cause.** A join prunes old launches unless the leader is in touch with them, and a new leader is in touch with none.

**Fix.** For the first minute of a term, every launch that it began with counts as active. That is the silence that a leader allows any launch.

**Test.** `tests/simulation/cases/test_remembered_launches.py`.

**Cost.** A run's record is pruned up to a minute later.

**What is still open.** An evaluator whose host is silent for more than that minute is forgotten in the same way. The record cannot keep every silent launch, and a forgotten one cannot just join again, since its ranks could then get different answers to one restore. The same test has this as an expected failure.
