# The simulator owed a restart a snapshot that had been replaced

Seed 56001343 broke the fifth promise. A read-only launch had restored held step 9 of a live job. That job then held step 11, and so dropped step 9.
The reader's processes opened a second Checkpointer and saved step 10, which fenced the job, and then failed on full disks. The restart got the last commit.

[The limits](../../docs/limits.md#snapshots) allow both losses: step 9 went since a later snapshot was held, and step 11 since a newer launch saved without having restored it.
The check was wrong to count step 9 as adopted, since a job keeps a snapshot only for a launch that may save.

The new excuse holds only for an adopted snapshot that none but read-only launches have restored, and only if a rank had heard a later one to be held before the fence. For a snapshot that was only staged, a later staged one counts too.
`test_replaced_before_adoption.py` tells the story with and without the later snapshot. The old check fails the first, and the second must still get the adopted step.
