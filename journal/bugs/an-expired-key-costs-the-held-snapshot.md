# A key that expires costs the held snapshot, though the restart has a good one

**Open.** An independent tester found it on real processes, with a proxy before MinIO that told two keys apart by the region in their signatures.

**How it shows.** Step 1 is committed in a bucket. The job's key expires, so every request gets 400 `ExpiredToken`, and step 50 is then held. The workers die, and restart on the same two hosts with a new key. All agents live. The restore waits 305 s, warns that an agent "answers, but has not found the leader for 300 s", and gives step 1.
It struck 3 of 3 times: plain, with a memory folder, and with `restore("held")`. If the old key stays good, step 50 is restored. A revoked key, or a service agent's key that is rotated, may do the same, and was not tried.

**Cause,** by reading. An agent keeps its first key, and `rpc/host_token.py` gives workers with other variables another agent. The old one can neither read the new leader's seat nor write a proof, and nothing hands it the new key.

**A fix** must let the old agents hand their parts over without the storage, or give them the new key.

**An attempt that failed.** A holder's answer to `HasWork` said that the storage refuses it, and none of the leader's or the agent's clocks ran then. The test's restart raised at its `timeout` of 600 s. Unlike a full disk, an expired key cannot be mended, so the snapshot was no easier to get, and the job stood still until an operator gave it up. That was not kept.

The two real cures were not built. To give an old agent the new key, or the run's token without a proof, would let a revoked job back in. For the restart's agents to upload what they read, the leader would have to take parts from hosts of another launch.

**Test,** expected to fail. `test_a_restart_with_a_new_key_gets_the_snapshot_that_agents_with_the_old_one_hold` in `tests/simulation/cases/test_refused_writes.py`. The simulator has one agent on a host, so it restarts on another.
