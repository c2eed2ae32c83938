# `rm --all` removed a run while its held snapshot was being read

**Who found it.** An independent tester, on real processes.

**How it showed.** A folder had no room for a dead job's rescue. A minute later a read-only launch had pinned the snapshot. `rm --all` went through, and the reader raised. No release had this.

**Cause.** The removal saw only pins on checkpoints. A pin on a snapshot had been safe only because the dead launch counted as a writer, which ended when `rm --all` learned to give up a stuck rescue.

**Fix.** `remove_run` is refused while a launch that has not vanished has a pin on a snapshot.

**Test.** `test_a_run_stays_while_a_dead_job_s_snapshot_is_read` in `tests/unit/test_removal_rules.py`.

**Cost.** A killed reader of a snapshot holds up the removal until it is written off, like the reader of a checkpoint.
