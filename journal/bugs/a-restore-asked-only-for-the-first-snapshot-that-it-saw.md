# A restore waited for a commit that nobody had asked for

The simulator found it, in seed 100007002 of 68592f9c.

**How it showed.** A job hung with step 1 uploading and step 2 held, and the leader changed. The new leader committed step 1, and then did nothing until its timer for a hung job ran out, which takes at least 30 s. The restart waited all that time. Nothing was lost.

**Cause.** A restore waits for all of a failing launch's snapshots, but asked only once for a commit, of the newest that the leader knew then. A new leader knows the open upload from the catalog before any host has told it of a later snapshot. No worker had died, so nothing else asked.

**Fix.** The wait remembers which snapshot it has asked for, and asks for any newer one while the launch is failing. So it no longer matters whether the restore or the hosts reach a new leader first.

**Why it is safe.** The wait asks only where a restore that began at that moment would already have asked. So the store makes no commit that a second reader could not have caused before.

**Cost.** A new leader takes a live job for failing until it has heard all its workers. If an upload was open, a reader can now cause one more commit in that time, as it already could if none was. That commit is a rescue, so it does not retire the step before it. The wait still ends once all workers are heard. Of 32 simulated cases with a live job whose hosts reached the new leader up to 80 s apart, 16 had one more commit and none had two more. The restore never got an older step than before.

**Tests.** `test_a_restore_asks_for_the_commit_of_a_snapshot_that_a_new_leader_hears_of_late` in `tests/simulation/cases/test_rescue.py` fails without the fix. The test after it bounds the cost. The seed's trace is unchanged up to the wait, which now ends with step 2.

On real processes, a `flush` opened the upload of step 1, the job held step 2 and was paused, and the leader was killed. The old agents came back 4 s into the restore. A restart took 34.4 s before the fix, twice, and 4.7 and 4.9 s with it. A reader took 34.5 s and 4.8 s. Beside a live job, a reader took 4.4 s and caused no further commit, both before and after.
