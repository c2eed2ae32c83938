# A job's token chose the bytes of another job's restore

This covers `job_poisons_an_agents_cache` and `job_poses_as_a_warm_peer`. A tester of the fixes to the catalog found both. They are fixed, and **other ways to the same end are open**.

**How it showed.** A holder of the job token asked another job's agents for blocks, and named its own server as their holder. Or it listened on the port of an agent that had exited, and said that it had the step in its warm cache. Both times a kept step restored as the forger's values.

**Cause.** An owner believed the placements in a peer's request, and cached what it read for everybody. An agent's name was only a claim. Blocks are checked against CRCs that come with them, and anybody can make those.

**Fix.**
- An owner takes a segment's holders, its warm address and its place in the save only from the leader. It uses what its own restore was told, or else sends `Locate`. It asks again after a read has failed.
- An agent makes an Ed25519 key as it starts, and its name is 96 bits of the public key's hash. It signs each handshake, and a client that wants a named agent demands that signature. Manifests, and the leader's lists of owners and partners, already carried the name.

**Tests.** `tests/integration/security/test_hostile_jobs.py`.

**Cost.** `Identity` has a new field. Each connection to an agent takes one signature and its check. An agent's name is 8 characters longer. An owner or fallback that was not told a segment's place needs the leader, and without one its readers go on to the nodes themselves.

**Still open.** A job's client accepts any node or coordinator that has the job token. So a holder of that token who listens on the port of a dead node can choose what is read. `test_a_job_on_a_dead_nodes_port_cannot_choose_what_is_read` is the expected failure.
By reading, it can also do so on a dead coordinator's port, from within the network, or by joining a launch's restore as one of its hosts. It can send mirrors in a host's name too.

**What the cure would take.** Three things are needed, and none is enough alone.
1. The job token must carry a public key of the servers, which changes every job token. The keys of a connection must come from a key exchange that the server signs. They now come from the token, so a job on a dead standby's port could pass a signature on from a live coordinator, and still change every frame.
2. The manifest must have a cryptographic digest of each block, since any job can be an owner. That is a new format. Strips that an owner cuts from blocks could not be checked against it, so resharding restores would have to fetch whole blocks.
3. Each run needs a token of its own, since any job may launch any run and commit a step anew.
