# A restore waited for a commit that nobody had asked for

**This is open.** Commit 5523e115 has the fix that is described below. It is not applied, since it may make a reader cause a needless commit, and neither a tester nor fresh seeds have tried it. The test is expected to fail.

The simulator found it, in seed 100007002 of 68592f9c.

**How it showed.** A job hung with step 1 uploading and step 2 held, and the leader changed. The new leader committed step 1, and then did nothing until its timer for a hung job ran out, which takes at least 30 s. The restart waited all that time. Nothing was lost.

**Cause.** A restore waits for all of a failing launch's snapshots, but asked only once for a commit, of the newest that the leader knew then. A new leader knows the open upload from the catalog before any host has told it of a later snapshot. No worker had died, so nothing else asked.

**Fix.** The wait remembers which snapshot it has asked for, and asks for any newer one while the launch is failing. So it no longer matters whether the restore or the hosts reach a new leader first.

**Test.** `test_a_restore_asks_for_the_commit_of_a_snapshot_that_a_new_leader_hears_of_late` in `tests/simulation/cases/test_rescue.py`. On real processes, with the old job's agents paused for 7 s, the restart took 37.3 s before the fix and takes 7.4 s with it.
