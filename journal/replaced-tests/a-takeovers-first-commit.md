# The check of timers took a takeover's first commit for a timer's

In seed 97100068 of the snapshot drills on 700421af, a job with no mirrors took over from one that held a snapshot. Such a job commits its first snapshot at once, since a staged one cannot end a held one. It restored `"held"` while that commit was under way, and got the very snapshot that then committed.

The check `timer` knew no such cause. It now allows a commit if all of these hold:

- It is the launch's first.
- The launch has resumed from a snapshot that has not committed. Or it has a snapshot that is only staged, and an older job's newest held one was not committed at the takeover.
- Every restore that the launch began between the snapshot and the commit, and that returned, returned that snapshot.

The promise is there so that no timer commits a state from which the job has gone back, and the third condition keeps that. The check cannot tell whether `commit_every` had run out as well, but the store owes the same commit either way.

`test_first_commits.py` tells the story, which fails with the old check. It also plants a rollback that does not wait and a commit that nobody owes, and both are still violations.

## The verdict of a second reader

**Yes as it was written, and no now.** Two histories passed in which a timer may have committed a snapshot from before a restore. In one, no rank's restore had returned, so the third condition held of nothing. In the other, the store never began the commit that it owed, and a timer made it at any time after the restore.

The check now also demands that each of those restores has returned on some rank, and that the launch had begun a commit before any of them returned. What is left is a commit that was owed and begun, of the very state that the job went on from.
