# A takeover from a running job never commits the step that it resumed from

An independent tester of the fixes found this. 2221d449 did not have it. **It is open.**

**How it shows.** A new job restores the held step 50 while the old one goes on to 53, and then holds its own 51. Neither 50 nor 53 commits. So its rollback, or the loss of its only host, gives step 1.

**Cause.** The old job keeps step 50 only while it is being read. It once kept it until the new job saved, which left no arena for its own saves now that those overwrite nothing. The new job's held snapshot then ends 53.

**What to try.** Commit a snapshot as soon as a launch that may save has restored it, or commit the new job's first held snapshot if its resume point has gone.

**Test.** `tests/integration/restore/test_takeover.py` is expected to fail.
