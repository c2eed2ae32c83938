# torchtitan resumed from a snapshot with NaN weights

An independent tester found this.

**How it showed.** After one NaN gradient torchtitan stopped at its next log step. Its last snapshot was committed, and every restart resumed from that and died.

**Cause.** torchtitan checks the loss only when it logs. Its saves usually come just after a check, but snapshots come in between.

**Fix.** A restart that has restored a snapshot looks for NaN in the weights. If any rank has one, all restore the commit before, or stop with an error if there is none. Checking at each snapshot would make every step wait for the device, and taking snapshots only at log steps would lose more work.

**Tests.** `test_a_restart_passes_over_a_snapshot_with_nan_weights`.

**Cost.** One pass over the weights and one collective for each such restart. The run is not rewound, so if three or more commits are passed over, the next save is refused and an operator must rewind.
