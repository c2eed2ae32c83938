# A key that expires costs the held snapshot, though the restart has a good one

> **Replaced in part.** On other hosts too, [the restart now uploads the snapshot](../uploading-for-a-refused-host.md).

An independent tester found it on real processes, with a proxy before MinIO that told two keys apart by the region in their signatures.

**How it shows.** Step 1 is committed in a bucket. The job's key expires, so every request gets 400 `ExpiredToken`, and step 50 is then held. The workers die, and restart on the same two hosts with a new key. All agents live. The restore waits 305 s, warns that an agent "answers, but has not found the leader for 300 s", and gives step 1.
It struck 3 of 3 times: plain, with a memory folder, and with `restore("held")`. If the old key stays good, step 50 is restored. A revoked key, or a service agent's key that is rotated, may do the same, and was not tried.

**Cause,** by reading. An agent keeps its first key, and `rpc/host_token.py` gives workers with other variables another agent. The old one can neither read the new leader's seat nor write a proof, and nothing hands it the new key.

**Fix.** The restart's agent lends its key to the old agent on its host (`agent/key_loans.py`). The key crosses no network, and goes only to a process that could read it anyway. The old agent uses it only for that run, and not while it has a worker of the run, so a revoked job does not get it.

**Test.** `tests/integration/hosted/test_expired_keys.py`, on real agents and MinIO. One host of two is enough, since it has the other's mirror.

**Cost.** Once a second, an agent of a bucket tries one local connection for each launch that may save.

## What was open

Both were [cured later](../uploading-for-a-refused-host.md).

A restart on other hosts, or in another PID namespace, lends nothing. To send the key to an address in the record would give it to whoever ran the old job. For the restart's agents to upload what they read, the leader would have to take parts from hosts of another launch.

If the old key is refused only under `saves/`, the old agent goes on leading. The rescue then succeeds, but that leader cannot write the restart's manifests.

**What was tried twice, and not kept.** A holder said that the storage refuses its key, and none of the leader's or the agent's clocks ran then. A restart on other hosts, and any reader of the latest step, raised at each `timeout` until an operator acted, and the agents kept their memory even after a rewind. The snapshot was no easier to get, and its steps can be trained again, so such a restart still goes on after five minutes.
