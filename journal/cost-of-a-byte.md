# The cost of a byte

> **Replaced in part.** Cells now [arrive straight in the window](encrypted-by-default.md#what-a-byte-costs), which this page turned down.

**Problem.** An agent moved about 0.5 GB/s, and the target needs 3.7. Single runs of `shardline bench --size 4GiB` guided the work, on one VM whose disk
wrote anything from 1.5 to 3.3 GB/s on the same day, and slows threefold once 13 GB are written. [docs/performance.md](../docs/performance.md) has the final figures.

## Requests, not bytes

In a restore 78% of the machine was idle, and the agent's event loop was busy: about 3 ms for each extent, whatever its size. Half of that is the interpreter. Much
of the rest is handing the GIL to and fro, since every system call lets go of it and waking a thread is dear on a VM.

| Change | Seen |
|---|---|
| One blocking system call for a whole payload; small messages read ahead | Cold restore on 12 and 24: from 3.5 and 3.0 s to 3.2 and 2.4 |
| Extents of 16 MiB, not 4; the next save's arena touched during the restore, not after | 1.8 and 2.1 s |
| Extents of 32 MiB | One agent, nodes in memory: from 1.4-1.6 s to 1.1-1.2 |
| 12 or 14 extents in flight, not 8 | Nothing, or worse. Not kept. |
| CUBIC or Reno on loopback, not BBR | Nothing |
| malloc keeps what is freed | About 8% on 24 readers. Not kept: the agent would stay large. |

Small restores keep small extents, or they would be all start-up and tail.

## Should nodes use the page cache?

Both were built. 439333f sends with `sendfile`; the commit after it goes back to `O_DIRECT`.

| | `sendfile` | `O_DIRECT` |
|---|---|---|
| Cold restore on 12 / 24, s | 2.4 / 4.0 | **1.8 / 2.1** |
| Agents' CPU in it, s | 13 / 18 | **6 / 10** |
| One node, files in memory, of raw loopback | **83 to 88%** | 55 to 58% |

I expected `sendfile` to win both, since alone it read cold files at 4.5 GB/s. The profile put the cost in the *receiver's* copy, the first to touch each fresh page of
the cache. Probably each such touch faults in the hypervisor, so bare metal may differ. **Choice: `O_DIRECT`.** Storage serves each block once, long after it was written, so
a real restore is cold. That gives up the target for a node serving from cache, which is 70%.

A request for scattered blocks reads through gaps of up to 64 KiB. With 8 KiB the restore on 24 took 2.1 s, and with 512 KiB, 2.8 s.

## Missed: one agent at 70% of raw loopback

It reaches 4.9 to 5.3 GB/s, which is 54 to 59%. Raw TCP copies a byte once on the receiving host. We copy it three times: out of the socket, into the window
while decoding and checking, and into the worker's array. A profile of the agent at full speed: 22% decoding's copy, 17% the socket's, 21% waking threads, 7% checksums, 3% the
interpreter. A new agent also spends 0.1 to 0.2 s touching its buffers. More extents in flight only made each slower, and nodes that use `sendfile` changed nothing.

I took the next step to be receiving each cell straight into its place in the window. Before building that, I measured what it could give at best, with a decoder that
copies nothing and delivers wrong bytes. Restores of 12 GiB, alternately, in GB/s:

| Tried | With | Without |
|---|---|---|
| No copy in decoding (a ceiling, not a design) | 7.8, 6.7, 6.2 | 7.0, 6.1, 6.1 |
| ... and nodes that use `sendfile` | 4.4, 5.0, 4.6 | the same runs |
| Decoding in the cache, then streaming stores into the window | 6.1, 5.5 | 7.6, 5.5 |
| ... with 14 extents in flight | 4.9, 5.0 | the same runs |
| `TCP_NOTSENT_LOWAT` of 128 KiB, to keep socket buffers in the cache | 6.6, 6.3 | 6.1, 5.4 |

The ceiling is 3 to 11% higher, and the target 20%, so it was not built. The last row is within the noise. What limits this test is the machine's memory: raw loopback levels off
at 24 GB/s with 16 streams, which is 48 GB/s of copying. Here the nodes share that memory with the agent, so a byte is copied five times, and 6 to 7.5 GB/s is 30 to 37. The
design needs 3.7 GB/s a host.

One node is held back by its turns as well. With room for all 16 clients at once it reached 60 to 73% of loopback, against 52 to 58%. But turns are what keeps a slow link usable
([requests and links](requests-and-links.md)), and real readers outnumber any limit, so they stay.

## A commit at 80% of plain writes

Commits reached 71 to 89%. Nodes spend nine tenths of a put in `write` and `fsync`, so the disk is busy. The third and later of back-to-back saves are the slow ones (71 to 76%): the
disk is then also discarding the save that was just retired, which the plain writes do not have to do.

| Tried | Seen |
|---|---|
| The nodes' pattern alone: a file and two fsyncs for each 8 MiB, against a few large files | 1.5 to 1.9 GB/s against 1.6 to 2.5 |
| No fsync of the folder; no fsync at all (only to measure) | 3.3 and 2.8 s against 4.0, with plain writes at 2.9 to 3.3. One run each. |
| 8 segments in flight, not 4 | Nothing uncapped. On capped links with two hosts, from 84% of the links to 92%: four finished together, and left the links idle. Kept. |
| Only two segments coded at once, so that the first leaves sooner | Nothing. Not kept. |

That figure mixed two things. The benchmark now takes a floor just before each save, and lets the disk finish freeing before both, as it would in the minutes between real saves. The same code then
reached 80 to 94% against floors of 2.3 to 3.3 GB/s, and 76 to 82% in a run where all floors were above 3.1: the commit takes 2.5 s either way. Back-to-back saves are reported beside it. Writing over retired files would spare them the discards, but only if deleting were put off, and I would rather have retention free space at once. Not built.

## A paused node

It cost a commit three waits in a row: for the data, for the manifest and for the last witness. The leader now does not wait for a node that has
been silent for 1.5 s. A commit or restore with a node paused or ten times slower takes 1.1 to 1.3 times as long.
