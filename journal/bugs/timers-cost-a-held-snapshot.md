# Timers gave up held snapshots whose parts were all sound

**Who found it.** An independent tester, on real processes. The manual had called these limits.

**How it showed.** Step 1 was committed, step 50 was held, and the restart got step 1, after any of these:

- Both holders of a part were paused or cut off for 15 s, or an agent took that long to return to its memory folder.
- The disks were full for five minutes of a restart's wait, or for ten with nobody waiting.
- Another store stood in the mount point for ten minutes. This one was seen only in the simulator.

**Cause.** The end of a wait was taken for proof of a loss. Each wait gave silent hosts 10 s, the leader gave any commit five minutes, and each agent had a timer of its own.

**Fix.** [One rule](../giving-a-snapshot-up.md) replaces them.

**Test.** `tests/simulation/cases/test_given_up_too_soon.py`, and `test_agents_keep_a_dead_job_s_snapshot_while_another_store_stands_in` in `test_stand_ins.py`.

**Cost.** A real loss of both holders takes a restart 60 s in place of 10. On full storage a restore raises until somebody makes room or rewinds.
