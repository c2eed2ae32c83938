# A takeover from a running job never committed the step that it resumed from

An independent tester of the fixes found this. 2221d449 did not have it.

**How it showed.** A new job restored the held step 50 while the old one went on to 53, and then held its own 51. Neither 50 nor 53 was committed. So its rollback, or the loss of its only host, gave step 1.

**Cause.** The old job keeps step 50 only while it is being read, since it needs the arena. The new job's held snapshot then ends 53.

**Fix.** If its resume point has gone, [the new job commits its first snapshot at once,](../fences-end-no-snapshot.md#a-takeover-may-owe-a-commit) and its rollback waits for that.

**Test.** `tests/integration/restore/test_takeover.py`, and `tests/simulation/cases/test_replaced_jobs.py` with changes of leader.

**Cost.** That commit takes the place of the resume point's. The rollback gives step 51, where 2221d449 gave 50.
