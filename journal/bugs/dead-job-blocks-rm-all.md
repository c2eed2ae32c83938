# A job that vanished during an upload blocked `rm --all` until its deadline

**How it showed.** The review of 9c4015d cut the power of a host during a save with a deadline of an hour. Ten minutes later the refusal still said to try again in a minute.

**Cause.** Any open save counted as a writer, and a save stays open for silent hosts until its deadline.

**Fix.** `rm --all` and `rm --lost` pass over a launch whose hosts have all been silent for a minute. The removal fences it and closes its save. Without an `rm`, the save still waits for its hosts as before.

**Test.** `tests/simulation/cases/test_rm_after_a_dead_job.py`.

**Cost.** None.
