# A change of leader in a restore made hosts go around sound owners

**How it showed.** `test_a_new_leader_does_not_release_partitions_that_a_paused_host_still_wants` failed after a merge had changed its random draws. Over 14 seeds, storage was read up to 1.77 times over on cc5024c, and at most 1.12 times on 9c4015d. That breaks P91, and costs only time.

**Cause.** Since [an earlier fix](job-poisons-an-agents-cache.md), an owner asks the leader where a segment is, and does not believe its reader. With no leader it failed the request at once, and each of its readers then went around it.

**Fix.** The owner asks again for up to 10 s, and keeps its readers waiting meanwhile. The same seeds now give at most 1.11.

**Test.** That test now runs on six seeds, which include its old one.

**Cost.** An owner that alone is cut off from the leader holds its readers up for 10 s before they go around it.
