# torchtitan mixes a seed checkpoint with a diverged snapshot

Found by an independent tester.

**How it showed.** A job began from a seed checkpoint, and diverged before its first save. The restart said that it passed over the snapshot of step 5 and restored step 0. It then went on at step 6, with the weights of the seed and with the NaN moments, the scheduler and the loader of step 5. The release resumes the snapshot as it is, and stops at its first logged loss.

**Cause.** `_load` in `torchtitan/manager.py` restores all of the snapshot before it looks at the weights. From step 0 it then restores only the model, so the rest stays as the snapshot had it.

**Test.** `tests/trainers/test_torchtitan_seeds.py` has an expected failure.

This is open.
