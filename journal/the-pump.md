# The pump, loans and huge pages

> **Replaced in part.** [TLS on every link](encrypted-by-default.md) has replaced the tags, and a worker with a device [takes loans too](a-kept-clone.md#restores).

**Problem.** A restore from a peer reached a quarter of raw TCP's rate. Each payload was gathered, tagged, sent, received, tagged again and checksummed in separate passes, each with its own hand-over to a thread.
A restore from the host's own memory copied every byte twice, and new shared memory came in small pages.

## What was built

- **A pump** moves a payload in one native call, through a socket or TLS, and checksums each slice of 256 KiB in the cache. At first it also [made the tag](#our-own-hash-is-gone-again). It keeps its thread only while 4 MiB move every 20 ms or it need not wait. The event loop does all other waiting.
- **Loans.** A worker reads blocks from its own host's arena with `pread`, checks its private copy, and only then uses it. If it declines, as a worker with a device does, the window brings the same blocks.
- **Huge pages** for arenas, mirrors and the window, by `MADV_COLLAPSE`.

## What each gains by itself

99923ca5 has the switches, and `benchmarks/speed/trials.sh` runs them. This is one run on a quiet machine of 32 cores, with 8 GiB and CUBIC. A cell has the median of three rounds in GB/s, and the CPU seconds a GB.
Two more runs with everything on gave 5.1 and 5.5 from a peer, and 17.1 and 20.0 from the host's own memory, so smaller differences mean nothing.

| | From a peer | From its own memory |
|---|--:|--:|
| Everything | 5.4 (1.41) | 19.8 (0.34) |
| ... but blocks are gathered before they are sent | 4.1 (1.61) | |
| ... but checksums are taken afterwards, here on the event loop | 4.4 (1.36) | |
| ... but the library makes the tag in a pass of its own | 5.3 (1.41) | |
| ... but with 8 slots in the window, and not 12 | 5.2 (1.36) | |
| ... but with the CRC that ISA-L chooses | 5.5 (1.36) | 20.0 (0.35) |
| ... but with small pages | 5.3 (1.49) | 18.0 (0.36) |
| ... but with no loans | | 11.5 (0.47) |
| ... and 16 streams, which was not kept, since more streams collide on a real link | 6.8 (1.64) | |
| 2346c71 | 3.8 (1.55) | 7.0 (0.51) |
| Raw TCP | 16.0 (0.67) | |

A first mirror of 6 GB took 1.47 s with huge pages and 2.37 s without. Later ones took 1.2 to 1.3 s either way. Where the hypervisor takes free pages back, a first mirror still took 3.8 times a later one.

## What was tried

The figures in this section are single runs on six cores of a busy machine, with 4 GiB and CUBIC.

**Slices in Python.** The first pump (9d276e5a) left the tag to `cryptography`, and so took the GIL three times a slice. We guessed that this was cheap. Slices of 0.5, 2, 8 and 32 MiB gave 2.1, 3.6, 4.7 and 5.5 GB/s, and at 2 MiB the cores idled a third of the time. One native call gave 6.7.

**The tag.** C cannot call the OpenSSL inside `cryptography`, and the system's 3.0 takes 0.24 s a GB against 0.07. So `native/gmac.c` computed GMAC's hash where the processor has 512-bit carry-less multiplies, and a test held it to the library's tags.
AES stayed in the library, which also made all tags on other processors. The gain showed on six cores, and not on 32.

**The checksum.** A fold of our own (9b9973bd) took 0.02 s a GB in the cache against 0.04. ISA-L has an equally fast one that it does not choose on this processor, so we call that. It does not show in a whole restore.

**The cost of a fetch.** With fetches of one block, an agent made 550 a second from a peer and now makes 990. From its own memory it made 1,130, and now makes 5,700. The remaining profile is flat. Keeping the GIL over brief native calls (76ada1f8) gained nothing.

## Our own hash is gone again

It gained nothing on 32 cores: 5.4 GB/s against 5.3, for the same CPU. Some processors never used it, and cryptography of our own needs a better reason than that. So `cryptography` makes every tag.
The thread that has moved a payload tags it at once. The sender does so after sending, so that both ends tag at the same time. [Tags on threads of their own](where-a-restore-waits.md#what-each-change-gains) were no slower beyond the noise.
We did not repeat the run on six cores, where our own hash had seemed to gain a fifth.

Releases 46, 47 and 49 of the library held the GIL for the whole of a tag, 0.07 s a GB, and 50 and 51 did not. So we require 50.

## TLS

On the quiet machine with BBR, TLS gave 3.4 GB/s against 5.0 without. Corking the socket gave 1.8, and was removed. Writing records in batches of 256 KiB gave 3.8, and reading ahead as well 3.9.
Those two are worth building, but the trial's flush blocks, and it keeps 512 KiB for every connection.

## What is missed

A restore from a peer reaches 0.34 of raw TCP with CUBIC and 0.60 with BBR, where the targets are 0.6 and 0.8. On the six cores it reached 0.46 and 0.80.
On 32 cores only about three of each side's eight threads are busy, and a stream's time is about the sum of both ends' CPU time, as if they took turns. [Raw TCP does that too](where-a-restore-waits.md#from-a-peer).
A larger receive buffer, `SO_RCVLOWAT` and no clamp on the window made no difference beyond the noise of the busy machine.

A restore from nodes did not gain, and costs 2.1 CPU seconds a GB as before. Coding is not part of the pump.

A restore from the hosts' memory was 1.6 to 2.1 times as fast as DCP's from the page cache (`benchmarks.rivals.from_memory`, 2 GiB on the six cores), which is no better than before, and the target is 4. A third of the agent's samples were in taking the window's new pages.

## A first save that was not prepared

For a while, such a save touched its whole arena within the call, to give it huge pages. That held up an overlapped save, and eight tests showed it. The copy touches the pages as it goes again. So an arena of under 1/128 of the free memory keeps small pages, unless a restore or `prepare` came first. The figures above were taken before that change.

## The profile of each miss

[The manual](measurements-at-7ec750e9.md#against-the-hardware) has the ratios on 32 quiet cores. These profiles are single rounds of 4 GiB on four cores of a busy machine, with BBR, and with the nodes' files in memory (`trial/ways.py` of 842d272c).

| Way and role | CPU seconds a GB | The kernel's copies | The rest of the kernel | Python | Tags | Checksums and coding | Our copy | TLS's cipher |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Own memory: workers | 0.31 | 42% | 27% | 8% | | 8% | 12% | |
| Raw TCP, both ends | 0.61 | 31% | 69% | | | | | |
| From a peer: the reader's agent | 0.38 | 21% | 34% | 17% | 19% | 7% | | |
| ... the peer | 0.49 | 20% | 58% | 6% | 14% | | | |
| With TLS: the reader's agent | 1.24 | 7% | 27% | 7% | 7% | 3% | | 41% |
| ... the peer | 1.32 | | 43% | 3% | 8% | | 7% | 33% |
| From nodes: the agent | 0.61 | 13% | 27% | 23% | 14% | 4% | 16% | |
| ... the nodes | 0.98 | 21% | 49% | 20% | 8% | | | |
| A save: the agent | 1.09 | 12% | 49% | 13% | 9% | 9% | 7% | |
| ... the nodes | 1.93 | 5% | 67% | 19% | 5% | 2% | | |

- **The host's own memory.** Seven tenths of the workers' CPU is the kernel's, for `pread`. Mapping the arena would spare much of that, but a worker must check a private copy, and must not die of SIGBUS.
- **A peer.** Our two agents spend as much in the kernel as raw TCP does. Tags, checksums and Python add half as much again, and a stream moves nothing during its tags or between two requests.
- **TLS.** The system's OpenSSL 3.0 takes about 0.45 s a GB at each end, which is as much as all else without TLS. With cores to spare that costs 44% of the rate, and on these four it cost 62%.
- **The CPU over the least possible,** which is 1.04 s a GB for a save and 0.58 for a restore. Here they took 3.0 and 2.9 times that. On 32 cores they took 4.1 and 3.9 times, probably since waking an idle core costs more, and more copies compete for the memory.
  Half or more is the kernel's, and nearly a fifth is Python's work for each request. Files in memory cost a node a copy that a disk spares it, so these figures overstate the nodes' part.
- **A first mirror** of 2 GB cost an agent 7.7 s of CPU here, against 1.9 for a later one. Of the difference, 5.2 s were the kernel's clearing of new pages, which this VM must first get back from its host.
