# On a full folder, verbs called a live job silent

**How it showed.** On a full folder, `flush` said that no host of a live job answered, and `status` showed no held step. That invites an operator to give the snapshot up. An independent tester also flipped one bit in one run's record, and `status` then failed for every run, with no JSON.

**Cause.** A leader admits only a verb that has written a proof. One that could not write it judged the run by the record alone, as if nobody had answered. And `status` let one run's error end the whole command.

**Fix.** Once a leader has answered, nobody else speaks for its job.

- The leader's door gives the status to whoever can read the run, also while the leader's own storage fails. Since a copy of the store names the same door, the two must agree on the store's address and on the latest step.
- `flush` raises the storage's own error, and says that the hosts keep what they hold.
- A run whose records are damaged, or of a later release, has the state `unknown` and its cause. The others are judged as ever.

`rm` still works without the leader, or nothing could free a full folder.

**Cost.** Whoever can read a run can also see its job's progress and the names of its slow hosts.

**Tests.** `test_flush_does_not_call_the_hosts_of_a_live_job_silent`, `test_the_leader_does_not_speak_for_a_copy_of_its_store` and `test_a_run_with_a_damaged_record_hides_no_other`.
