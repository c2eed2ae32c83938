# Tokens, hostile input and TLS

> **Replaced in part.** [TLS on every link](encrypted-by-default.md) has replaced the optional TLS on the event loop, our own key exchange and the tags. The gap at an emptied node [is closed](bugs/job-forges-a-committed-step.md).

[docs/security.md](../docs/security.md) says what is promised. All figures here are rough: they come from a 32-core VM that was **loaded with other work**.

## What a job may do

With one token, any training job could send a node a note that declares every save dead. The job token is an HMAC of the operator's, so servers need no second secret and nothing
is stored. Servers list what jobs may ask, so a new request is the operator's until somebody decides otherwise; the tests go through every type.

A list of requests was not enough. `PutFragment` replaced a file of the same name, and its checksums are no secret, so a job could destroy a checkpoint by putting. Notes now name
the committed saves. A node may not have that note yet, so a job's put also never replaces a file; honest writers never send one fragment to one node twice.
**Left open:** a node that has not heard of a commit, such as one just emptied, takes new fragments for it until its note arrives.

## Hostile input

Reading the parsers as an attacker found these:

- A saved value could declare an array of objects, and NumPy then takes the saved bytes for pointers. Whoever could write a checkpoint could make its readers follow them.
- `["bytearray", 1 << 30]` as a saved value asked for a gigabyte, and a message's header alone for 256 MiB.
- One box cut on 32 axes has four billion corners, which the tiling check would have listed.
- Strips went to C with any strides, so they could overflow, or take for ever to measure.
- A negative `keep_last` would have had retention drop the newest step, and a negative serial made a folder that nothing deletes.
- A page number could be repeated to make a reply of any size, and one host's bad `Want` ended the sharing for all.

The fuzzers change one place in a sound message, inside any msgpack or zlib that it holds. Written after those fixes, they found nothing more, also in one run with six to twelve times
their usual examples. They can fail: with `parsing.require` made to accept everything, six of the seven tests tried did.

A wrong guess: that msgspec makes room for as many items as an array claims. A first pass to guard against that was written, and removed when version 0.23 proved to refuse such an
array at once. Older versions were not tried, so that one is now the minimum.

The checks take unpacking 256 hosts' layouts, 614,400 boxes, from 0.04 to 0.10 CPU seconds. The whole plan for them took 0.26 s before and 0.27 s after (best of five).

## TLS

The server's greeting comes before TLS, in the clear, so that a mismatch is an error with a name. It is said again inside TLS: a TLS 1.3 client finishes its handshake before the
server has judged its certificate, and by reading first it gets the refusal instead of a broken pipe.

Python's `SSLSocket` brings one record of 16 KiB a call, so where the bytes move matters. `benchmarks/tls.py`'s job at 1 GiB, the variants taking turns while the load average rose from 20 to 130.
Medians of three runs, and both of the two for the last row; CPU is that of nodes and agents:

| | Commit, s | Its CPU, s | Cold restore, s | Its CPU, s |
|---|---|---|---|---|
| Plain, before this work | 0.67 | 2.1 | 0.65 | 5.2 |
| Plain, after | 0.72 | 2.3 | 0.66 | 5.2 |
| **TLS, all on the event loop** | 0.67 | 3.4 | 1.51 | 7.2 |
| TLS, sending in threads | 0.73 | 3.8 | 1.62 | 13.8 |
| TLS, both ways in threads | 1.03, 1.12 | 8.4, 8.4 | 2.71, 2.84 | 16.0, 22.9 |

Single plain commits ranged from 0.63 to 1.01 s, which is more than the difference between the first two rows. One run on the loop, as the load peaked, took 7 and 9 s.

Sending in threads was the first choice, since one call can send a whole payload. It doubled a restore's CPU and gained no time, so all TLS bytes move on the loop. The price is that a
process encrypts on one core, however many it has. Kernel TLS might lift that, and was not tried.

Handshakes are dear. 3,072 clients at once, with both ends in one process, all got through, in 0.9 CPU seconds plain and 17 with TLS. A client gives a coordinator 3 s and then tries
again, so with TLS a launch of thousands of hosts may be slow to join. That has not been run.

## etcd's ports

Without TLS, the members that we start took any call from anybody, on both ports. Probes had to go on working over plain HTTP, with nothing more for an operator to set up.

| Option for the client port | What came of it |
|---|---|
| etcd's users and roles, with JWTs that clients sign with a key derived from the token | The first choice, and tried on 3.4.23. Our own JWT was accepted, and a stranger's put and defragmentation were refused. But a stranger could still compact, grant leases, list members and **raise a NOSPACE alarm, after which root's puts failed**. |
| Mutual TLS derived from the token | Not built: plain probes would get no version and no status. |
| **A gate on the port, and etcd on a private Unix socket** | Chosen. It lists what strangers may ask, and asks etcd in its own words, so nothing rests on which calls a release guards. There is no moment at founding when the port is open, and nothing stored depends on the token. |

The catalog already asked for `/version` before each call. That reply now carries the connection's challenge, so the proof costs no round trip, cannot be replayed and needs no clock.
The peer port has mutual TLS, by one Ed25519 certificate that every member derives from the token. It does so also when there are certificates of the operator's, since jobs may hold some of those.

The gate is a forked child, so that the member's pid is still etcd's. The socket is not in the data directory, because copying a directory with `shutil.copytree` fails on one.
A wrong guess: that etcd removes a stale socket. Every rejoin failed on the one that the killed learner had left.

Five runs each, taking turns, at a load average of 90 to 100; the calls are medians of 100:

| | Start of a store with three members, s | Read, ms | Transaction of 1 KiB, ms |
|---|---|---|---|
| Open | 2.6 (2.0 to 3.4) | 3.3 (2.4 to 4.6) | 4.4 (3.6 to 6.3) |
| Closed | 2.8 (2.0 to 3.7) | 4.8 (3.2 to 7.4) | 7.3 (4.5 to 8.8) |

Each gate takes 37 MB. Only etcd 3.4.23 was run behind one. If a gate is killed with SIGKILL, its temporary folder stays until the next member starts.

### What a review of the gate found

Transactions in 5 s beside one flooding process, on one member, at a load average of 80 to 150:

| Flood | Before | After | The change |
|---|---|---|---|
| None | 647, the slowest 0.05 s | 652, 0.04 s | |
| One connection at a time, with a `Content-Type` of 65,000 semicolons | 413, 2.4 s | 759, 0.07 s | Python's header parser is quadratic in those. We split the lines ourselves, and take 4 KiB. |
| 1,000 idle connections, each opened again when pushed out | 79 and **3 failed**, 2.2 s | 92, 0.15 s | Eight accepts to a turn of the loop, and a long queue in the kernel. The busiest host is pushed out first. |
| 200 connections that ask `/version` without pause | 13, 0.5 s | 24, 0.3 s | None meant for it. The gate grows to 110 MB. |

Found by trying: with `HTTPS_PROXY` set, a member never served, since etcd asks the proxy for its own socket. Naming the socket `localhost:0` did not help, so the variable is kept from etcd.

Found by reading, and each now has a test. A gate that was paused when etcd died kept the port for ever. A member started again before its old gate had ended failed on the port.
SIGKILL to the whole group left the folder. Removing the folder cut the gate off from etcd. Members founded without TLS waited for ever, and now say what to do.
No way was found to get a stranger's bytes to etcd.

## The defences in detail

Both ends then derive a key for each direction from the token and the nonces, and every message and payload carries a tag that is made with it (AES-GMAC, 16 bytes).
So nobody without the token can add, change, repeat or reorder a request or a reply, not even one who listens on a port that the store calls and passes the handshake on.
The server also says its role and its name, and the client sends nothing if they are those of another server than it meant. No address is compared, so NAT and forwarders work.
Coordinators have no names, since a client takes any of them.

Jobs share a secret, so the server also signs its role, its name and its half of a key exchange (Ed25519 and X25519), and the keys of all requests and replies depend on that exchange.
Nodes and coordinators sign with the store's key, which is derived from the operator's token, and whose public half is part of the job token. An agent's name is the hash of a key that only its process has.
So a job cannot pass for a node, a coordinator or another job's agent, and cannot change what passes between others, whatever port it holds.

A node that knows of a commit takes no job's fragment for that save. It may have missed the commit, so it also demands the key that a segment's id was hashed from. The writer shows that key only to nodes, and encrypts it even without TLS.
Shardline's own writers forget it when the upload ends. What the nodes hold of a checkpoint is as trustworthy as its writer, who could give different nodes different bytes, before the commit or on a node that has missed it. That is a known issue.

A standby relays with the kind of token that its client showed. While the coordinators are cut from each other, a job can move the lead by posing as many hosts.

| Against | The limit |
|---|---|
| Idle or crawling strangers | 30 s for the whole handshake. At most 8,192 at once, or half of the process's descriptors; the oldest is pushed out. |
| Floods of requests for `/metrics` | All who wait share one rendering, and a pause follows each. |
| Idle jobs | Clients leave a server 1,024 descriptors, or three eighths of its limit if that is less. A new client pushes out the connection that has been idle for longest, or else waits. |
| Crawling jobs | A transfer below 16 KiB/s loses its turn, and after 10 s its buffer, if the node has no other. A job with many connections can still keep others waiting. |
| Huge lengths | A stranger's are never read, except by TLS, where a ClientHello must fit in one record, and a chain of certificates in 32 KiB. A job's request has at most 32 MiB, and takes memory only as its bytes arrive. |
| Compression bombs | A table may expand to the size that it declares, and to 256 MiB at most. The boxes and names of all hosts in a save may take 1 GiB, which is 13 million boxes of two axes, or 30 million replicas. Planning takes a few times that. |
| Bad numbers | Ranks, sizes, seconds, boxes and strips are checked for range and overflow before they reach the planner or C. |
| Path tricks | A run's name has no slash, no leading dot and no control character. All else in a path is a number. An import follows no name or link out of its folder. |
| Code in a checkpoint | The store unpickles nothing that it is sent (only `import --trust-pickle` does, from a DCP folder, and it calls only a fixed list of constructors). torchtitan pickles its loader's state, and the adapter lets only that list and the program's `torch.serialization.add_safe_globals` through. A pickle is measured first, and refused if it nests more than 2,000 objects or repeats them without end. The memory that it may ask for is [bounded by its size](bugs/small-pickle-asks-for-any-memory.md), but for what the program's own safe classes take. Transformer Engine unpickles its extra state, so the PyTorch and Megatron checkpointers and the DCP reader check that first. Bytes that a trainer unpickles in any other place are not checked. A registered type's name is looked up and never imported. An array of objects is refused. |

| Port | Who gets in | What anyone may ask |
|---|---|---|
| Client | Whoever proves each request with an HMAC, under a key that is derived from the token and the connection's nonces. The member proves each reply likewise, but for the first, which brings the nonce. A reply without a proof only makes a coordinator try another member. A small gate process holds the port, and etcd listens behind it on a Unix socket in a private temporary folder. | `GET /health`, `/version` and `/metrics`, whose error names any member that this one waits for; `POST /v3/maintenance/status` |
| Peer | Other members, always over mutual TLS, whatever the URL says. Each derives the same certificate from the token, and it never expires. | Nothing |

A member and its gate end together. They need a temporary folder that they can write, and outlive its removal. A member with another token than its fellows
finds them silent, and waits. The gate holds 256 strangers at most, each for 30 s without a request, and pushes out the oldest from the host that has the most.
It does not limit their rate, so a flood of probes slows the catalog. `etcdctl` cannot pass it, and uses the socket.
