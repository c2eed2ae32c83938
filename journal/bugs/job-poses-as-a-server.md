# A job's token passed for a node or a coordinator

**How it showed.** A holder of the job token listened on a dead node's port, and a reader took its bytes for the checkpoint's. It could do the same on a coordinator's port, and from within the network it could change any job's frames. That broke P103. A tester of the fixes to the catalog found it.
While fixing it we saw that such a listener, or a job that only watches the network, also read the key in each `PutFragment`, with which it could forge that segment on a node that misses the commit.

**Cause.** Both ends proved only the token that the client held, and the connection's keys came from that token alone.

**Fix.**
- Nodes and coordinators derive an Ed25519 key from the operator's token, and the job token now ends with its public half.
- A server's first frame carries a fresh X25519 share. The server signs the greetings, its role, its name and that share. Before it sends anything, a client demands the store's signature of a node or coordinator, and of an agent the one that its name was made from.
- The keys of all later frames come from the token, all that was signed, the client's share and the shared secret. A job that passes a real signature on therefore cannot answer. If it swaps the client's share, it only gets a connection of its own, as any job may.
- A pooled connection is used again only for the role that it has proved. A job could otherwise give a coordinator's address as its agent's.
- A connection encrypts the key in `PutFragment`, with a key stream from its own keys.

**Tests.** `tests/integration/security/test_posing_as_a_server.py`, and `test_a_job_on_a_dead_nodes_port_cannot_choose_what_is_read` in `test_hostile_jobs.py`, which was an expected failure.

**Cost.** The handshake has changed, and so has the protocol's version. The first greeting is as it was, so that releases refuse each other by version. Every job token must be made again with `shardline token`, and an old one is refused with that advice. It cannot be kept, since it has nothing by which to know a server.
A new connection with one call takes 0.86 ms of CPU for both ends together, where it took 0.61, and no more round trips. Payloads cost what they did.
