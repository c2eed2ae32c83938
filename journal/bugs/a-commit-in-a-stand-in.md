# A commit was acknowledged with its bytes in other storage

Found by an independent tester.

**How it showed.** A mount went for a second during a save, and uncovered another store. The commit returned, retention deleted the step before it, and no restore worked. An S3 server that came back with an empty bucket for a while did the same.

**Cause.** The upload, the manifest and the listing that confirms them all went to the stand-in. Only the record noticed, and [a leader now waits for its store](a-lost-mount-looked-empty.md), where it used to end.

**Fix.** The confirming listing counts only if the storage has the run's `origin` just before it and just after it. Otherwise it is repeated, as in an outage. The same holds for `copy` and `rm --lost`.

**Test.** `test_a_save_that_was_uploaded_to_a_stand_in_does_not_commit` in `tests/simulation/cases/test_stand_ins.py`.

**Cost.** Two more small reads for each commit, one after the other. The save fails, and is not uploaded again.

**Limit.** A copy of the same run, such as a lagging replica, has the same `origin`, and is [like a backup](../deleting-in-folders-and-buckets.md). Nor would this notice a second swap that begins and ends between the two reads.
