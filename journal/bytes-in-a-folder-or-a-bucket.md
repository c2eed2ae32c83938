# Bytes in a folder or a bucket

> **Replaced in part.** A bucket is read in [whole answers](disks-at-their-speed.md#a-buckets-answers), its buffers [follow the spare memory](buffers-beside-a-restart.md), and each deletion [rests on a fresh look at the records](deleting-in-folders-and-buckets.md).

**The problem.** Labs own Lustre, NFS or S3, and will not put their only copy on new servers. A save had to live there with all its promises, in few objects and at the storage's speed.

**The choice.** `objects/` is a small interface to named objects that never change, with a folder, a bucket and the simulator's fake behind it. `tiers/objects/` keeps each segment as one object.
All retries are in `Patient`, above that interface, so the simulator runs them too. The one exception is the parts of an upload, which only obstore can repeat.

## What is in an object

The object is the one fragment of a segment with k = 1 and m = 0. So the nodes' kernels make and check it, and a sealed part keeps its checksums. A section's records happen to be whole pages, which suits direct I/O.
The second checksum of each record is of no use here. All of the coding costs 0.13 to 0.2 s of CPU a GB, so a format of its own was not worth having.

A table of checksums after each section would let a folder read straight into the destination. But every partial read from a bucket would then need two requests, so it was not built.

## Uploads to a bucket

| Option | For | Against |
|---|---|---|
| One `PUT` through obstore | A cut-off request leaves nothing. | The whole segment must be in memory, which a spilled part or an import is not. It shows no progress for 2 GiB, and a snapshot is given up after five minutes without any. |
| One streamed `PUT` to a signed URL | The same, in bounded memory. | Ten connections a host. Our own HTTP for the bulk of the bytes, and GCS and Azure cannot always sign. |
| **Multipart through obstore** | One path for all providers. Parts are repeated alone. | A killed host leaves parts that no listing shows, and obstore cannot list them or name an upload's id. |

obstore does sign any URL that it is given as an endpoint, so `multipart.py` lists and aborts S3's uploads with that. A test against MinIO pins it. MinIO takes `prefix` for a whole key, so the listing uses `key-marker`.
obstore aborts an upload whose source fails, so a cancelled `put` makes its source fail.

A second try at an object keeps its name, since a new name would leave the first try behind in a live save. Either try may be the one that lands, so a try must have the checksums of the first.

## Deleting

A listing of `saves/` at each commit would grow with the checkpoints that are kept. Two records in a row name the saves that died between them, so a commit deletes just those.
Listings run on a timer that backs off, and only find what late writers added. They too delete only what a record declares dead.

Objects that a committed manifest does not name are left until the save dies. Deleting them at the commit would need to know which of two tries at the commit had landed.

## An outage

An upload waits for five minutes, and bytes that are sent again count as no progress. The leader may have nothing to write in that time, so it would take an outage for a stuck job, and give up a held snapshot.
So `is_readable` asks the storage for the marker every three seconds while anybody calls it.

Peers never go around a host because its storage is silent, as they do with nodes. All hosts share that storage, so they would only read the bytes again.

## What a byte costs

One process moved 1.25 to 2.5 GiB on three cores, which it shared with MinIO, on a busy machine. The CPU is the client's.

| Reading from MinIO | GB/s | CPU seconds a GB |
|---|--:|--:|
| `get_range_async`, the first version | 0.83 | 1.81 |
| An async stream in pieces of 256 KiB | 0.75 | 1.50 |
| The same in pieces of 4 MiB | 1.36 | 0.85 |
| **A blocking stream in a thread, in pieces of 256 KiB** | 1.81 | 0.61 |
| The same in pieces of 4 MiB | 1.20 | 1.13 |
| `urllib` with `readinto`, the floor | 2.58 | 0.36 |

The first version's time went into page faults, since obstore collects each answer in fresh memory.
We guessed that uploads suffered from a copy in obstore likewise. They do not: it sends from our buffers, and the faults were of our own fresh ones. Reusing those took the system time from 1.3 s a GB to between 0.7 and 1.1.
A host holds up to 30 of them, which is 1 GB. A folder with direct I/O takes 0.2 s a GB in all to write, and 0.15 s to read.

The first version used obstore's async calls. One `shardline ls` then printed its table and died of SIGABRT, since such a call ends on a thread of obstore's, which was still inside Python as that exited. All calls now block threads of our own.

## What is missed

**A cold restore from S3** takes 3.8 s for 4 GiB on two hosts. Sixteen raw clients take 1.1 s, and our restore from a folder 1.5 s.
We guessed that eight streams a host were too few, and cut each read into four ranges. That guess was wrong. These are medians of three restores, in seconds, on 32 quiet cores:

| Ranges for a read | Chunks of 256 KiB | 1 MiB | 2 MiB | 4 MiB |
|---|--:|--:|--:|--:|
| 1 | 3.58 | | 3.29 | |
| 2 | | 3.20 | | |
| 4 | **3.70** (as shipped) | 3.42 | | 2.92 |
| 8 | | 3.89 | | |

More streams gain nothing on loopback, and larger chunks gain up to 21%, although they cost more CPU on three cores. That points to a limit within the agent's process, such as the GIL around each chunk, but no profile has shown it.
The next things to try are chunks of 4 MiB, and `readinto` on a signed URL, as the raw client does. The four ranges remain for clouds whose single streams are slow, which is unmeasured. They end once the provider throttles.

With [whole answers](disks-at-their-speed.md#a-buckets-answers), these are the CPU seconds to restore 1 GiB to one rank, in three runs on busy cores:

| | Receiving | Collecting, copying and checking | The agent's loop | The worker, which also gets its arena ready | MinIO |
|---|--:|--:|--:|--:|--:|
| Shardline | 0.36 to 0.41 | 0.50 to 0.51 | 0.16 to 0.18 | 0.6 to 1.1 | 0.8 to 1.0 |
| The raw client | 0.27 to 0.34 | | | | 0.65 to 0.83 |

So we spend about seven times the raw client's CPU. It receives each byte where it belongs. Ours is copied four more times: into obstore's answer, our buffer, the window and the tensor. obstore has no call that reads into given memory.

**The capped dense restore** is bound by the link for both libraries. DCP reads 2.37 times the unique bytes with six replicas, so no reader can be 3 times faster there. With 24 replicas the target is met.

**A commit to a folder** reaches 88% of plain writes with fsync: 1.13 s against 1.00 s. Our time includes the local copy, which takes about 0.1 s, and about 25 ms for the records and the manifest. The upload cannot begin before the copy ends.

**A restore on 3,072 ranks from a folder** read 1.12, 1.13 and 1.19 times the unique bytes in three runs, where S3 gave 1.04 in one. All 32 cores were busy. In the third run the agents' logs showed no warning of going around a peer, so the cause is not known.

## Writing and deleting objects

- **In a folder,** it is written as `.shardline-unfinished-<random>-<name>` and fsynced. It is then hard-linked to its name, and the folders above it are fsynced. No locks are taken.
- **In a bucket,** a segment of several sections is a multipart upload with one part for each. The marker and the records are created with `If-None-Match`. Before Shardline relies on a server,
  it creates `.shardline-probe-<random>` twice, and refuses the server if the second write succeeds.

A place with no marker becomes a store only if it is empty. The folder of a save is deleted once a record declares its serial dead, with its unfinished files and, on S3, its multipart uploads.
The run's coordinator looks again for what late writers have added: within a minute of a deletion, at least every ten minutes, and when it starts. Nothing is deleted for its age.
A committed save keeps what a lost host had uploaded to it until the save is retired.
