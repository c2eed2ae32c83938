# A reader got an older step in silence while a dead job's hosts were paused

Found by a reviewer of the documented limits.

**How it showed.** Step 50 was held, and its hosts were paused for 25 s. A reader got step 1 with no warning, and the restart then got step 50.

**Cause.** After 10 s the reader started a coordinator of its own, which knows only of commits.

**Fix.** Before such a restore, that coordinator calls the leader's roll. It gives way to a leader that wakes, and waits for the rescue of one that it cannot reach. After a minute of silence it goes on and warns. The verdict is recorded, so the next reader does not wait again. A reader that cannot write can call no roll, and now warns.

**Test.** `tests/simulation/cases/test_roll_calls.py`.

**Cost.** The first reader after a job was killed with its agents waits 70 s in place of 10, [unless its `timeout` is short](a-roll-call-outlasted-the-reader.md). A reader that cannot reach a live job waits up to about 3 s more for each restore of the latest step, which costs two records.
