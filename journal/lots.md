# Rows become columns at 5 TB

> **Replaced in part.** A home no longer counts the readers that are gone, but goes by [a watermark](one-failing-agent.md).

**Problem.** A lot ended with its section of 32 MiB, and a request named one section. So a host that wants a strip of everything made
152,000 requests at 5 TB, and listed 76 million blocks to plan them: 12 s and 3.9 GiB, before any work on its workers' 5 million pieces. A home could hold its whole
share, 26 GB, since each reader took the lots in an order of its own. All figures here are from one 32-core machine with a load of 25 to 165 from other work.

## Fewer requests cost memory

This is an all-to-all exchange. A reply can carry only what its home has in memory, so 5,000 requests mean that each draws on 1 GB. I thought of three designs, and built the last.

- One request for each home, answered by a stream of sections. It has 192 requests, but still 152,000 messages and as many wake-ups of the workers.
- Two hops, through a square of hosts. It needs little memory, but every byte crosses the network twice.
- **Large lots.** A lot spans sections, up to 1.25 GiB, and a host asks for all its strips of one at once.

Strips used to be pasted back to their places in a section's worth of the window. A lot does not fit there, so now they stay end to end, and get addresses of their own.
That also saves a copy. Everything is planned on runs, and blocks are listed only for the section that is being fetched.

Most of the remaining work was pieces. The boxes of a host's workers are now joined into *hulls* where they lie side by side, which [I had dismissed](rows-as-columns.md#the-memory)
as a factor of 8 at most. It is that factor in the strips that are described, sent and cut. The workers' own pieces are then cut from the hulls', and go to them uncompressed.

`python benchmarks/columns.py --readers 1536 --readers 3072`, in CPU seconds:

| 5 TB from 2,048 writers | Requests | A host, with its workers | Its peak, MiB | The leader | Its peak, MiB |
|---|--:|--:|--:|--:|--:|
| Fully sharded, on 192 hosts | **3,840** | **1.5** | **198** | 0.6 | 73 |
| ... on 384 | **3,840** | **1.6** | **203** | 0.9 | 95 |
| Dense, on 192 (`--model dense`) | 14,191 | 2.1 | - | 3.0 | 556 |

The dense row is from the same functions under a profiler, in one process. Not counted are the packing of each request's strips, and passing the plans to the workers.
That took 0.6 s more for 5 million pieces, and takes 0.2 now that their columns are narrowed. On 384 hosts the first version made 6,144 requests, since it
cut 16 lots for each host whenever the replies were large enough.

The dense model misses the 5,000. A host there wants 197 GB, which is 5,900 replies of 32 MiB at the least, and nearly half of each weight, which it is sent whole.

Three things showed only with real layouts, and not with the single run that stands for "a strip of everything":

- At 5 TB a row is longer than a block, so a host's columns miss a block or two of every chunk. I saw that by arithmetic, before the first run: it would be up to 634,000 runs from each host.
  Small gaps between sparse runs are now closed, once there are over 4,096 of them.
- A dense host still has 84,000 runs. The leader took 7.0 s and 2.4 GiB to lay them over each other at once, and takes 3.0 s and 0.55 GiB by a million at a time.
- A large lot that was sent all in strips or all in blocks made 27,000 requests of a dense host. Deciding for each run made it 14,000.

**A wrong guess.** I let small lots span sections too, for having one rule. Replayed at 2 GiB, dense on 1,536, the busiest agent went to 1.70 times the mean, against a limit of 1.5.
The cuts at the sections had been adding the small lots that even the load out. Lots under 32 MiB end with their section again, and are then exactly those of before.
That replay still gave 1.54, and 1.65 in serving alone. A lot that the leader had weighed as strips was sent whole if the reader found it just over a third. Now a reader keeps to
the estimate up to two thirds. For every fifth reader, that took serving alone from 1.57 to 1.37.

## What a home holds

All readers take a home's lots in one order, so it needs only a few at a time, and holds at most 4 GiB. When it is full it can drop a lot, or make the readers that are ahead wait.
Dropping means reading 1.25 GiB again for one reader's 7 MB, and a restore ends with its slowest host anyway. So it waits. In the simulator, with six hosts whose homes
can hold a third of their share (`tests/simulation/cases/test_restore_partitions.py`):

| Read from storage, over the checkpoint | Drop | Wait |
|---|--:|--:|
| All healthy | 1.05 | 1.00 |
| One worker paused for 8 s | 1.73 | 1.00 |

Readers that have died must not be waited for at every lot. After one wait of 30 s a home takes as many for gone: the others then finished in under 45 s, against 60 without that rule.
A later run of that test took 60 s all the same. I take it that two homes waited one after the other: since readers pass the count on from home to home, 16 seeds of 16 wait once.
That count has since been [replaced by a watermark](one-failing-agent.md).
My first version would drop a lot that was due later sooner than wait for an earlier one, and read 1.03 times with no fault at all.

**The price.** A host that is over 30 s late, or whose agent is restarted, has the lots that it missed read again for it alone. At 5 TB that can be the whole checkpoint.
It was so before for a restarted agent, but not for one that was merely late.

## The rate among peers

**The target of 3.7 GB/s was not reached here, and this machine could not show it.** `python benchmarks/peer_rate.py --hosts 4 --workers 2 --gib 4 --dir /dev/shm` needs about
15 free cores for that rate. A host takes three quarters of its bytes from peers and a quarter from storage, where at 5 TB it is a sixteenth.

| | Load | Delivered to a host, GB/s | Agent's CPU, s a GB | Workers' |
|---|--:|--:|--:|--:|
| Before large lots, 2 GiB | 116 | 1.1 to 1.6 | 0.75 to 1.29 | 0.14 |
| Large lots in fresh memory, 2 GiB | 73 | 1.4 to 2.1 | 0.83 to 1.41 | 0.18 |
| Lots in reused memory, 4 GiB | 62 | 2.0 to 2.7 | 0.70 to 0.84 | 0.13 |
| The same, later | 135 | 1.5 to 1.9 | 0.69 to 0.97 | 0.12 |

The agents' profile had 39% in page faults, which are dear on a VM. Huge pages did not cure that, as most of it is the clearing itself. So a home now reads only
three lots ahead, into the memory of those that it has dropped, and faults are 19%. A part of that gain is only the larger restore, over which the window's first touch is spread.
What is left is the kernel's TCP (56%, with the faults that it takes), decoding (7%), checksums (6%) and the interpreter's loop (4%). At 0.9 CPU seconds a GB in all, 3.7 GB/s takes 3.3 cores
of a host, in threads that need no GIL. That is arithmetic: the rate is still to be measured on a quiet machine.

## Extents in a large job

A host with 560 MB to read took extents of 4 MiB, which is 512 KiB from each of eight nodes. Three such hosts on 12 nodes, medians of four restores
(`shardline bench --model fsdp --writers 4 --readers 3,3,3,3 --workers-per-host 1 --size 1680MB --nodes 12 --dir /dev/shm`):

| Extents | Requests to nodes | Nodes' CPU, s | Agents' CPU, s |
|---|--:|--:|--:|
| 4 MiB | 3,616 | 3.6 | 2.2 |
| 8 MiB | 2,032 | 2.6 | 2.4 |
| 16 MiB | 1,240 | 2.2 | 2.2 |

The wall times did not differ beyond the noise. Where hosts outnumber nodes, the nodes' CPU should matter most, so from 256 ranks on a host makes at least 32 trips, and not 100.
