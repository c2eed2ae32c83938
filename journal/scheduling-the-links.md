# Scheduling the links of a restore

**The problem.** Three faults showed on capped links. Busy peers were [taken for lost](bugs/busy-peers-are-taken-for-silent.md), and storage was read 1.57 times over. A restore from memory that turned rows into columns
[took 23 to 229 s](failures.md) where the links allow 7. And each host asked eight random owners at once, whose replies collided. With plain TCP that order fills 49 to 85% of a link with a short queue, and a ring fills 99%.

## When a peer is given up

The old rule timed a request from the peer's last *message*. A payload is no message, so a peer that had been sending at full speed for 2 s counted as silent.

Now a peer is judged by what it costs (`agent/restore/intake.py`). The host counts the bytes as they arrive. While they come at more than a quarter of the usual rate, nobody is blamed. Otherwise the peers that owe bytes share
the idle time, and each may use up 2 s. So one dead peer still costs 2 s, and three that stall together have 6. A host that reaches no peer at all pays the longer wait only once.

A longer timer was [tried before](short-queues.md#on-separate-machines), and makes every dead peer cost as much. A probe on a second connection was not built, since a paused agent would not answer it either.

In the simulator, half of the agents pause for 2.9 s. Storage was read about 1.2 times, and is now read exactly once.

## Rows as columns from memory

An owner had to fetch whole blocks from their holder before it could cut strips, so each byte crossed two links, one after the other. Now the holder *is* the owner of such a partition (`plan/restore/holders.py`).
Commit efbd71b0 asked the holders section by section instead. At 5 TB that would be 150,000 requests from each host, and the holder would check each block once for every reader.

Each row adds to the one above. The new figures are single runs of `python -m benchmarks.failures --seed 448936 --count 1`, on four overloaded cores.

| Seconds | `columns-workers` | `columns-rack` |
|---|--:|--:|
| Before, five runs on a quiet machine | 23 to 158 | 123 to 229 |
| Holders as owners, the new rule and laps (975e27c9) | 14.7 | 31.1 |
| A holder whose bytes move is kept, and the rescue waits until strips have arrived | 14.3 | 19.2 |

The two changes of the last row were not timed apart. We had guessed that one rule would do for stored and unstored bytes. But all readers end up waiting for the busiest holder, and they gave holders up 17 times in those two runs.
That gains nothing without storage to turn to. Strips also fit in the kernel's buffer, so the rescue took the link for free while they were still on their way.

## Laps

Each host goes round the owners in an order in which no other host has the same turn at the same owner (`Seat` in `plan/restore/fetches.py`). Two requests share the link, and more where requests are short.
A request that brings next to nothing gives its turn away. Nobody passes on another's bytes, as in a true ring, so a dead host holds up only its own partitions.

Commit 975e27c9 has the variants as switches. These are single runs on four overloaded cores, with 11 hosts, 350 MiB, links of 60 Mbit/s and queues of 125 kB. They chose the design, and are too noisy for more.

| Order | Requests at once | Share of the links |
|---|--:|--:|
| Random | 8 | 59% |
| Laps | 4 | 63% |
| Laps (kept) | 2 | 68% |

At 200 Mbit/s the cores were the limit. Side by side, random order gave 41%, laps with two requests 48%, and 43% with all reads from storage at the start of a lap. In another pair, laps gave 41% with three requests and 58% with eight.

Two trials failed because of the test bed. A queue of 62,500 bytes drops the kernel's packets of 64 KiB, so the save never ended. And changing a cap shrinks a `bfifo` to one byte, which cut the slow host off.

## On a quiet machine

7dc69517 and efc159da ran alternately three times on 32 cores, both with a model of one layer (`python -m benchmarks.speed.dense_restore --runs 1`). The old commit ran two benchmarks side by side, and the new one seven.
That was too many for our limit of 95 s, which cut the runs that have a dash. One of those, on 29 hosts, had not begun to fetch, and we do not know why.

| | Before | After |
|---|---|---|
| 11 hosts, 400 Mbit/s: share of the links | 90.3, 89.9, 89.1% | -, 90.5, 90.0% |
| ... storage read | 1.046, 1.049, 1.058 | -, 1.031, 1.020 |
| 29 hosts, 100 Mbit/s, 1 GiB: share of the links | 73.7, 75.3, 76.2% | 74.6, -, 76.4% |
| ... storage read | 1.087, 1.073, 1.058 | 1.036, -, 1.034 |
| 11 hosts, `--ailment none`: share of the links | | -, 88.9, 88.4% |
| One host paused: the others' time over that | | -, 1.16, 1.16 |
| One link ten times slower | | -, 1.24, 1.24 |
| `columns-workers` (s) | | 33.5, 28.2, 12.2 |
| `columns-rack` (s) | | 29.3, 40.5, 22.6 |

The runs with an ailing host were cut before that host had finished, so their ratios are read from the traces, to half a second, and their bytes were not all checked. Single whole runs on the busy cores gave 1.27 and 1.30.
In these layouts the neediest host wants as much as the mean, within 0.2%.

**The laps gained no time here.** The old order reaches 90% too once pieces are larger than a block, so the gain on the busy cores did not carry over. What the change gains is fewer reads from storage.
With 11 hosts the links are 97% full, and the rest is start and tail. With 29 they are 88% full, far from the ring's 99%. Our guess is that the hosts drift out of step, since nothing holds them to their turns.
An owner that serves its readers one at a time would be the next thing to try.

Columns still miss their 12 s, and vary with the moment of the failure. We suspect the upload that is under way, which gives way only between sections, but did not profile it.

## Where a restored byte comes from

The agent tries these sources in order, and goes on to the next if one is silent, slow or sends wrong bytes (`BlockFetcher.fetch` in `agent/restore/sources.py`).

```
 1. a holder          an agent that has the block's sealed part in memory, this host's own first
        |
 2. the owner         the host that reads this partition for everybody, if other hosts want the block too
        |
 3. a fallback        another host that takes the owner's place; all readers turn to the same one
        |
 4. the nodes         k fragments, and a parity fragment whenever one fails or lags
```

A block that more than three hosts want is not asked of a holder directly, since a few agents would then have to serve the whole job.
It goes through its owner, which itself tries the holders and then the nodes. But if all readers together want a snapshot's partition only about once, a holder takes the owner's place (`plan/restore/holders.py`).
The hosts go round the owners in laps, so that few ask the same one at once (`plan/restore/fetches.py`, `agent/restore/intake.py`).

Wherever a block comes from, the agent checks it against the checksum that its writer made. So the first three sources can only save time.
There is one variation. A host that wants less than a third of some blocks, as when rows become columns, asks only for those *strips* of bytes.
The serving host then checks the blocks, cuts out the strips, and sends them with a checksum of its own (`agent/restore/peer_server.py`).

An owner holds at most 4 GiB of partitions (`agent/restore/cache.py`). All hosts fetch them in the same order, so it can drop each one when its readers have had it.
Some readers never come, because they have died. So the leader also tells the owners the *watermark*, which is how far the slowest live host has got, and they drop
the partitions before it (`coordinator/launch/owners.py`). An agent gives up on a peer that has kept its link below a quarter of its usual rate for 2 s, and asks it again once it answers a probe.

## Timing partitions by their load

We replayed the demands of a real run with 29 hosts. The busiest owners must send 186 MB while each host takes in 206, so their links have only a tenth to spare. And an owner's partitions were spread over the restore by their size, however many hosts wanted them.
In a quarter of the restore a link carries 51 MB, and owners were asked for 2 to 67 MB. Spread by their load, they are asked for 23 to 53.

These are single runs on four busy cores, with `--hosts 29 --mbit 60 --mib 1024`:

| | Share of the links |
|---|--:|
| By size | 70.0% |
| By load (kept) | 73.2% |
| ... with four requests at once, and two extents read ahead in place of four | 73.4% |
| ... with an owner that sends two replies at a time, in order | 61.3% |

So our guess above, that owners should serve their readers in turn, failed. **90% is still missed with 29 hosts.** The links are about 88% full until the last third, which has 80%, and the start and the tail lose about 2 s each of 37.

With 11 hosts, the final runs were of 267a0b8a on 32 cores. The four benchmarks ran side by side, and every byte was checked.

| | Share of the links | The others' time (s) | ... over healthy | Out of the nodes, over the unique bytes | Busiest node over the mean |
|---|---|--:|--:|---|---|
| Three restores of one save | 85.0, 90.2, 92.0% | | | 1.61, 1.02, 1.02 | 1.54, 1.45, 1.56 |
| `--ailment none` | 90.1% | 21.4 | | 1.31 | 1.78 |
| A host is paused | | 25.0 | 1.17 | 1.72 | 1.48 |
| A link is ten times slower | | 28.5 | 1.34 | 1.64 | 1.37 |

Running them together was a mistake. Each first restore has far more bytes out of the nodes, and the healthy one more than the hosts' links could have carried. We suspect that four saves on one disk went around slow nodes, and that repair was then counted. We did not check that.
Alone on four cores, with half the bytes and half the rate, an earlier state of these changes had 92.8%, read 1.02 times, and had its busiest node at 1.03.

The slow link misses its 1.25, and has no profile from that run. In a trace at a quarter of the size, the links stayed about 85% full and then had a long tail. A slow owner is given up only once it leaves a reader's link idle, which is probably at the end.

The measure of the others' time changed too. It had counted what owners read again for the ailing host after it recovered, which gave 54 and 58 s where the traces showed about 27 and 29.
