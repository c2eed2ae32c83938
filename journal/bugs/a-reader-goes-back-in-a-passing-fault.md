# A reader of `"held"` gets the last commit in a passing fault

This bug is open. It showed in the simulator when the history checker's excuse for readers was deleted.

**How it showed.** A job held step 2 in a bucket. A reader with `timeout=15` got step 1 if the storage was full for a second as it joined, if it was cut off from the job for 16 s, or if the job's hosts were paused for 24 s.

**Cause.** Such a reader starts a coordinator of its own, which knows only of commits. [Its roll call](a-reader-passed-a-paused-job.md) needs a write, ends as soon as the leader answers, and lasts half of the `timeout` at most.

**A cure to try.** `why_apart` could wait, and raise at the `timeout`. That would stop readers that can never reach the job or write its run, which get the last commit and a warning today. Nobody has tried it.

**Test.** `tests/simulation/cases/test_readers_in_passing_faults.py` is expected to fail.

**The history checker** makes faults of these kinds, so it would fail now and then. `_meets_a_known_issue` excuses and counts the three cases. The fault must be in force during that restore or just before it, or the folder must be full as a reader of several ranks joins. Unless the folder is full, the reader must have waited its time. Delete that method with the bug.
