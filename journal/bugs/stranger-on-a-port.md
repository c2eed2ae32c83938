# A user with no token got an authenticated connection by listening on a port that the store calls

> **Replaced in part.** [TLS on every link](../encrypted-by-default.md) has replaced the keys and tags of this fix.

This covers `stranger_on_a_dead_nodes_port` and `stranger_on_an_old_agents_port`. The review of 9c4015d found both.

**How it showed.** Without TLS, a user listened on the port of a node that was down, passed the leader's handshake on to the coordinator, and kept that connection. It then removed a run with a
kept step. On the port of an agent that had exited, the same trick read a checkpoint, although nothing had failed.

**The cause.** A proof covered only the two nonces, so it was good at any server of the store. After the handshake a frame carried only a CRC-32, and a payload nothing.

**The fix.**
- Both ends derive a key for each direction from the token and both greetings, with HMAC-SHA256. Every header, message and payload is followed by an AES-GMAC tag of 16 bytes, whose nonce counts the tags (`rpc/auth/tags.py`).
  The header has a tag of its own, so that no length of a stranger's is believed. The tags are there with TLS too, since all training hosts may share one certificate.
- The server's first frame gives its role and name. The client sends no request unless that is the server that it meant, and the server keeps the connection among its strangers until the client has confirmed.
  The leader hands out the addresses of nodes as `name@host:port`, and an agent's address begins with a random id. So a stranger cannot lead a request for one node or agent to another. No address is compared.
- etcd's gate had the same flaw: one proof opened the connection. Each request and each reply now has an HMAC-SHA256 under a key of that connection, and a reply names its member (`Proofs` in `catalog/gateway.py`).
  A coordinator [believes no etcd without a gate](stranger-poses-as-etcd.md) unless it is told to.

**The tests** are in `tests/integration/security/test_in_the_middle.py`. The tests that make frames by hand now give them tags (`tests/support/intruder.py`), and their assertions are unchanged.
Nine of the new tests fail on 9c4015d.

**What it costs.** The protocol is now version 10, so servers, agents and etcd members must be upgraded together. A frame is 28 bytes longer, and 44 with a payload. A connection takes one more small message each way, and no more round trips.
Both ends pass once more over each payload, at about 20 GB/s on one core. Manifests of earlier releases name their agents by address alone, so their restores are cold. The gate no longer carries streams, which nothing used.

**The two scripts are outdated.** They show the bug on 9c4015d, but their stranger speaks that commit's frames, so now it fails before it has tried anything, and they exit with 2. These tests take their place.

| The script's stranger | The test |
|---|---|
| Borrows the leader's handshake on a dead node's port, and has one request answered | `test_a_handshake_that_is_borrowed_on_a_dead_nodes_port_opens_nothing` does so on a real store, and allows no answer at all, where the script allowed all but a removal. |
| The same, with either token, if it spoke today's protocol | `test_a_stranger_who_borrows_a_handshake_and_ends_the_exchange_itself_is_not_served` in `test_posing_as_a_server.py`. It also gives the stranger the token once, to show that nothing else stops it. |
| Borrows a job's handshake on an old agent's port, and reads from a coordinator and a node | The test above, with the job's token, since all servers share that handshake. `test_no_request_follows_an_old_agents_address_to_another_agent` adds a stranger that stays in the middle, on a real store. |
