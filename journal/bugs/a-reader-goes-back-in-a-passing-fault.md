# A reader of `"held"` gets the last commit in a passing fault

> **Replaced in part.** A reader of `"held"` now [waits or raises](../held-is-known-or-refused.md), however long the fault lasts.

This bug is fixed for short faults, and **open for longer ones.** It showed in the simulator when the history checker's excuse for readers was deleted.

**How it showed.** A job held step 2 in a bucket. A reader with `timeout=15` got step 1 if the storage was full for a second as it joined, if it was cut off from the job for 16 s, or if the job's hosts were paused for 24 s.

**Cause.** Such a reader starts a coordinator of its own, which knows only of commits. [Its roll call](a-reader-passed-a-paused-job.md) needs a write, ends as soon as the leader answers, and lasts half of the `timeout` at most.

**Fix.** A reader that finds the storage full as it looks for the coordinator of a job with snapshots or an open save tries for 10 s, as it does when that coordinator is silent. A read-only mount or key is not waited for. A restore of `"held"` whose leader answers the roll call tries to reach it for 30 s. Neither wait takes much more than half of the `timeout`, and later restores do not repeat one that was in vain.

On real processes, readers of one and two ranks got the snapshot after 3 s of a full disk, and one of a single rank after a cut of 20 s. A reader on a read-only mount joined in 0.6 s, as before.

**What is open.** A fault that outlasts the wait still gives the last commit and a warning. To raise there would stop readers that can never reach the job or write its run, to which the last release promised the commit. No reader can tell a firewall from a long break. And a reader that already has a coordinator of its own does not wait for room.

**Tests.** `tests/simulation/cases/test_readers_in_passing_faults.py`. Its first test is expected to fail for a cut and a pause that outlast the `timeout`.

**Cost.** Beside such a job, a reader takes 10 s longer to join storage that stays full. Behind a firewall, a launch's first restore of `"held"` takes up to 30 s, and so does its first after each change of leader.

**The history checker** makes faults of these kinds, so it would fail now and then. `_meets_a_known_issue` excuses and counts the three cases. The fault must be in force during that restore or just before it, or the folder must be full as a reader of several ranks joins. Unless the folder is full, the reader must have waited its time. Delete that method with the bug.
