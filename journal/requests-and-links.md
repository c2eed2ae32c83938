# What limited saves and restores, in the order found

> **Replaced in part.** The number of transfers that a node admits [follows its link](slow-links.md), and is no longer a fixed twelve.

Single runs of `shardline bench` on one 32-core VM unless it says otherwise. They guided the work; `docs/performance.md` has the final figures.

## 1. The page cache

The baseline's nodes spent 34 CPU seconds to store 6.4 GB. Twelve threads on 8 MiB files, on a busy machine:

| CPU seconds a GB | Buffered | O_DIRECT |
|---|---|---|
| Write and fsync | 3.96 | 0.20 |
| Cold read, 1 MiB | 0.82 | 0.14 |

Fresh pages are dear on a VM, and storage serves each block once, so a cache buys nothing. Nodes now go past it, and that save costs them 7 to 9 s. The
commit did **not** get shorter (3.6 to 4.6 s), so something else limits it: [the disk](cost-of-a-byte.md#a-commit-at-80-of-plain-writes).

## 2. Hundreds of transfers on one link

With links capped at 50 Mbit/s, a save from 128 hosts **failed**: `python benchmarks/capped.py --mbit 50 --writers 1024 --readers 1536 --gib 0.75`.
Every put was under way at once, some heard nothing for 30 s, and the agents concluded that the nodes were dead. Uncapped loopback had hidden it.

Longer timeouts would also be longer waits for real failures. Instead a node admits twelve transfers at a time, in order, and tells the others that they
are queued. A client that stalls loses its turn. Readers ask a spare node only once half of the answers have come, or if a node has said
nothing at all. The same command then committed at 95% of the links' rate and restored at 84%, reading 1.001 times the checkpoint.

**On still slower links, a busy node was taken for a bad one.** Turns ran out after 2 s, as if their clients had stalled, so soon everybody was let in after all. And a writer whose
first three fragments were quick gave up on the nodes where it was still queued, and sent the segment again as a narrower stripe. Now a turn that runs out lengthens the next ones, and
time in a node's queue is not held against it. Stored over unique bytes, which should be 1.5, on loopback with BBR and 64 KiB packets; one run each:

| | Before | After |
|---|---|---|
| 64 hosts, 50 Mbit/s | 1.55 (1.6 and 1.9 with more data) | 1.50, at 99% of the links |
| 32 hosts, 10 Mbit/s | 3.14, in 80 s | 2.00, in 53 s; the links allow 34 |

At 10 Mbit/s a single packet takes 50 ms and the flows share the link very unevenly, so that case is better but not cured.
It was [later](slow-links.md).

## 3. A request for each run of blocks

Sharing first made a small restore *slower* than the baseline: 13.0 s against 9.9 for 4 GiB onto 24 workers. It cuts runs where shared and unshared blocks
alternate, which made 49,000 requests, at about a millisecond of a node's Python each. Now a request names any 64 blocks of a segment: 5,020 requests, and 3.9 s.

## 4. The experts' restore, which is not really solved

With 100,000 tensors, the restore on 3,072 took 42.6 s against a target of 40. 384 agents share 32 cores, and each makes 860 requests of about 150 kB to
over 300 peers. On the dense restore, 55% of all samples were in the interpreter and under 3% in copying.

| Tried | Restore, s | Kept |
|---|---|---|
| No Python object for each tensor of a page | 39.8 | yes |
| Small extents handed to the workers in batches (3d7118d) | 41.0, 38.7 | yes, for its fewer messages; no gain beyond the noise |
| uvloop | 42.0 | no |
| Lots cut evenly within each segment, for fewer of them (9b695b5) | 39.7, and the busiest server went from 1.5 to 1.73 | no |

What is left is the number of requests and connections. One request for all lots of a home would be the next thing to try. On a real cluster each agent
has a machine to itself, and its share is 2 CPU seconds.

## 5. 16,384 writers deposed the leader

At eight times the full count the coordinators took the lead from each other every ten seconds, and no launch finished joining. Two causes. Naming the ranks still
absent, for the error of a join that times out, was done anew for every host: quadratic. And the leader answered challenges from its event loop, in five steps,
while one turn of that loop can take a second when 3,072 hosts connect at once. The list is now reused and the defence has its own thread.

## 6. The coordinator grew faster than the job

For 8 times the chunks its CPU grew 11 to 13 times, and a heartbeat took 2.35 s. I suspected the planner's sorts. Alone, the planner was linear (0.53 to 3.9 s), and the profile was
nearly all sockets: registering a descriptor for each wait, three reads for each message, and Python's collector walking 6,000 waiting connections. A connection now stays registered
and reads ahead, and servers collect by the clock. That halved the cost at both sizes, and the growth is now 7.5 to 8.3 times.

The 2.35 s was also the wrong measure: the benchmark made a new connection for each heartbeat, behind thousands of others, and a standby keeps its own. It now reports both.

Collecting less often had a price. Each failed request leaves a cycle, which can hold a 32 MiB buffer, and the soak caught nodes growing. Hence the clock.

## 7. Listing a save while it grows

Once the rest had become cheaper, the coordinator's cost grew 8.2 to 8.9 times for 8 times the chunks. Profiles of the two sizes, side by side, showed one function with 36 times its share: taking in the nodes'
listings. A save being uploaded changes between any two surveys, so all its fragments were listed twice a second, which costs its size times its duration. At 5 TB that would be up to 1.5 million entries each time. Only the
commit needs that listing, so in 1852109 routine surveys left an open save as they first saw it.

**That was removed again**, in 14f97dd. The gain was smaller than the noise: the next three runs gave 9.6 times in all. And a reviewer found a hole. A node whose confirming survey had failed could come back with
an old disk, be marked up by a routine survey, and be counted with its old listing. One more condition would close it, but it is the commit's safety against no measured gain. It was later cured
in another way, and measured with a million fragments: see [the leader at size](leader-at-size.md).

The same commit lets Python's own collections wait for a million new objects, not 50,000, since only the large job ever got that far. The growth was then 8.4 times, which is no proof that it helped.
