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
