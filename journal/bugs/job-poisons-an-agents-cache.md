# A job's token chose the bytes of another job's restore

This covers `job_poisons_an_agents_cache` and `job_poses_as_a_warm_peer`. A tester of the fixes to the catalog found both. Both are fixed.

**How it showed.** A holder of the job token asked another job's agents for blocks, and named its own server as their holder. Or it listened on the port of an agent that had exited, and said that it had the step in its warm cache. Both times a kept step restored as the forger's values.

**Cause.** An owner believed the placements in a peer's request, and cached what it read for everybody. An agent's name was only a claim. Blocks are checked against CRCs that come with them, and anybody can make those.

**Fix.**
- An owner takes a segment's holders, its warm address and its place in the save only from the leader. It uses what its own restore was told, or else sends `Locate`. It asks again after a read has failed.
- An agent makes an Ed25519 key as it starts, and its name is 96 bits of the public key's hash. It signs each handshake, and a client that wants a named agent demands that signature. Manifests, and the leader's lists of owners and partners, already carried the name.

**Tests.** `tests/integration/security/test_hostile_jobs.py`.

**Cost.** `Identity` has a new field. Each connection to an agent takes one signature and its check. An agent's name is 8 characters longer. An owner or fallback that was not told a segment's place needs the leader, and without one its readers go on to the nodes themselves.

**Other ways to the same end.** [Posing as a server](job-poses-as-a-server.md) is fixed. [Posing as a host of the launch](job-poses-as-a-host.md) is open.
