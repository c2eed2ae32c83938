# A new phase of torchtitan died at its first save

An independent tester found this.

**How it showed.** With `train_state` excluded from loading, a job trained for an interval, and then the store refused its save.

**Cause.** The job had resumed from a high step but counted from 0. The refusal is right, since retention would delete the earlier phase, but it came late.

**Fix.** The manager refuses before the training, and says how to begin the phase in another run.

**Tests.** `test_a_phase_that_counts_from_0_is_sent_to_another_run_before_it_trains`, which also follows that advice.

**Cost.** None.
