# An agent kept repeating its status for a launch that had been fenced

It was known from reading [the fix that records closed ranks](readers-fail-after-a-failover.md), which caused it.

**How it showed.** A rank of a run's writer closed, and a newer launch fenced the rest. At its next news that host's agent began to send its status four times a second, until 30 s after its last worker had left.

**Cause.** The leader looked once, a second after the rank had closed, whether to record that, and the run's writer needs no such record. After the fence it asked the agent to repeat until the record had it, but never looked again.

**Fix.** The write stays due until it is needed.

**Test.** `tests/simulation/cases/test_fenced_close.py`.

**Cost.** One write to the catalog when a launch is fenced of which only some ranks have closed.

A tester also measured a slower restore after a change of leader, in a fenced job of which one host had a closed rank and a dead one: 13 s, where it had been 3 s.
By reading, that comes from this fix. The repeating kept that host's agent in the launch for 30 s after its last worker had left, so it told the new leader of both ranks. Now it leaves at once, and the record names only the closed rank, so the new leader waits its 10 s for the dead one. Before the fix it did so too once those 30 s were over.
