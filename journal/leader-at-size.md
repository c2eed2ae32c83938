# The leader at 16,384 writers, and at 5 TB

> **Replaced in part.** The leader no longer looks pages up for each host. Hosts [search the manifest's root themselves](one-answer-for-all-readers.md).

## The problem

For 8 times the chunks, the coordinator's CPU grew 8.4 times (other sets of three runs: 7.9, 8.7, 9.6). That could be noise, or a small term that grows with the square. The machine has no
instruction counters, so the search went by counting and by reading.

## What was counted

Requests to the leader in each phase of `benchmarks/headroom.py`, with a line logged for each:

| | 2,048 writers | 16,384 | Times |
|---|--:|--:|--:|
| Joining | 1,280 | 10,240 | 8.0 |
| First save | 1,634 | 12,288 | 7.5 |
| Later save | 932 | 8,192 | 8.8: exactly 4 a host, where the small job had 3.6 |
| Planning the restore | 2,688 | 21,504 | 8.0 |

So no request is repeated more often in a large job. But three things grew with the square:

- **The manifest's root** has two keys for each page, and went to every host. At 16,384 writers that is 4,800 keys to each of 3,072 hosts. Now a host sends the keys of its own buckets,
  and the leader looks the pages up. The stored format is the same.
- **A save that was being uploaded** was listed anew by every node twice a second. A first fix (1852109) kept the old listing meanwhile, and was withdrawn because a commit could have counted it.
  Now such a save is reported as an empty shelf until its confirmation begins. There is no old listing to count, and a drain still sees that the shelf is there.
- The hosts were sorted each time that one of them sent its layout.

One is left: dealing lots to homes looks at every host for every lot. All of that exchange is about 5% of the leader's CPU at 16,384 writers.

## Wrong guesses

**That these three were the cause.** Three runs of each, alternately, on an idle machine: 8.2 (6.5 to 8.5) before, 8.5 (7.6 to 8.7) after. They would have come to matter, but not yet at this size.

**That the planner falls out of the cache.** Timed stage by stage, for each chunk, it costs the same at both sizes, so planning in slabs was not built. What does vary is the first touch of fresh
memory on a virtual machine: the same plan took 0.5 s of system time in one run and 5.7 s in the next. Holding hosts' tables in narrow integers until they are joined, and building the index
page by page, took its peak from 1,020 MiB to 790, as of 8bb13f5.

**That the benchmark measured one thing.** Joining took either 1.7 or 2.9 CPU seconds at 16,384 writers. It summed both coordinators, and when the election went to the one listed second, every host
first called the standby. The two now count apart. That is a change of measure, not a gain.

## Where it ended

Three sets of 7, 7 and 6 runs of the finished code: the leader's CPU grew 7.4, 8.6 (on a machine that its host was starving) and 8.2 times, or 7.8, 8.6 and 8.5 with the standby's. Single runs range from 6.7 to 8.9,
with a median of 8.0. So it is linear as far as these machines can tell, and none of the changes above can be shown to have moved it.

## The real trouble was bytes, not writers

In that benchmark a host has one segment. At 5 TB it has 580, and 64 nodes hold 1.5 million fragments. The leader kept them in dictionaries of lists, and worked on them on its event loop. No
benchmark had that many, so the functions were timed alone, on made-up listings. Both columns are from a loaded machine; `benchmarks/bookkeeping.py` makes the second.

| Seconds | Dictionaries, on the loop | Arrays, in a thread |
|---|--:|--:|
| Confirming a save | 5.9 to 7.0 | 0.5 to 0.7 |
| Examining a healthy checkpoint for repair | 37 | 0.4 to 0.6 |
| ... with a node lost | not timed | 1.3 to 1.8 |
| Locating segments for 384 hosts | 219 (0.57 for one) | 4.2 to 4.7; 30 (0.08 for one) without keeping the answers |

A standby takes over after one second of silence. **So at the size that the store is for, every commit would have deposed its leader**, and a restore would have waited minutes to learn where its bytes are.

Now a node sends a sorted array with a word of bits for each segment, and a `Census` is a matrix of nodes by segments. Counting distinct holders is a few reductions; only a segment with
an index or a node twice goes through the plain rule, and repair loops only over segments that lack something. A thread alone would have kept the leader in office, but not cut the 219 s.
Small checkpoints stay on the loop, where a thread would cost more than the work.

A node's own listing of 23,000 files takes 0.16 s with their inodes in memory. On a cold disk it was not measured, and the leader waits only 3 s for each survey.
