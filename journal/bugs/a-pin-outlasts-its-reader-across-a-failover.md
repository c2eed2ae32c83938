# A pin outlasts its reader if the leader dies as that closes

The test `test_rm_frees_disks_with_no_byte_left_after_a_failover` found this, once. **It is open.**

**How it shows.** A reader closes, the leader is killed at once, and `rm` is then refused, since the step is still being read.

**Cause.** By reading, neither `close` nor the reader's agent waits for the release of the pin to be recorded, and a new leader honours the pins that it inherits. That code is as it was in 2221d449.

**What to try.** An agent should keep a launch until its pins have left the record, and `rm` should give the hosts of an inherited launch time to find the new leader.

To have the test wait for the release was tried and dropped. A second reader found that this would hide the bug.

**Test.** That test is unchanged, and can fail again. There is no deterministic one yet.
