# Tokens, hostile input and TLS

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
