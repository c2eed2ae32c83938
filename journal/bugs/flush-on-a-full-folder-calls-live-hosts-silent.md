# On a full folder, `flush` calls the hosts of a live job silent

An independent tester found it.

**How it showed.** A healthy job held a snapshot, and another program filled the folder's disk. `flush` said that none of the job's hosts answered, and did not name the disk. `status` showed no held step. Once there was room, `flush` committed the snapshot. An operator who believes the message may end it with a rewind.

**Cause.** A verb must write a proof to be admitted by the leader. `reach_leader` takes that `StorageError` for no leader, though the leader has just answered its hail.

**Test.** `test_flush_does_not_call_the_hosts_of_a_live_job_silent` in `tests/integration/hosted/test_lost_steps_and_full_folders.py`.

This is open.
