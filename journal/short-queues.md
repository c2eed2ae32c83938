# Short queues: one cause for nodes marked down and for slow dense restores

**The problem.** On separate machines with capped links, 02823e0 had two faults. With 6 storage links of 25 Mbit/s, live nodes were marked down 14 to 34 times in a save.
With the hosts' links at 400 Mbit/s, a dense restore reached 58% of them, with a plateau at 78%.

**Method.** `benchmarks/slow_links.py` and `benchmarks/dense_restore.py` give each machine a network namespace, and cap its link both ways with `tc`. TCP is BBR, and packets may have
60,000 bytes, as on those machines. Other work kept the machine's load between 15 and 420 on 32 cores. A figure is one run of a save, or the mean of two restores, unless it says otherwise.

## Finding the faults again

At first neither showed. A save marked no node down where the queue held 200 kB, because a queue that counts bytes nearly always has room for a small packet. A restore
reached 83% where the queue held 2.5 MB. Both faults came back with other queues:

- With a queue of 8 packets of any size, live nodes were marked down 3, 3 and 7 times. Puts ended in 30 s of silence, several at the same moment, as [had been seen before](slow-links.md#what-is-left) and not explained.
- With a queue of 250 kB, which is 5 ms, the restore reached 63% in three runs, with a plateau near 78%.

So the cause is the same. BBR keeps at least four packets in flight on each connection, and does not slow down when it loses some. Two transfers then keep a queue of eight
full, and a poll finds no room for seconds. Eight transfers into a host lose so much that they often wait for timeouts. Readers then also ask spare nodes, which adds bytes.

The waste in a save was not where I expected it. Bytes sent over bytes stored stayed below 1.08 in the old code, so **the figure of 1.6 did not come back**. But writers gave up on
nodes and used narrower stripes, so a save *stored* 1.6 to 2.2 times its unique bytes where 1.5 is right. The benchmark has a limit for both ratios.

## What was tried

The options that lost were a few lines each in a copy of the source, and were not committed.

| A save from 64 hosts, with a queue of 4 packets | Marked down | Stored over unique | Commit |
|---|--:|--:|--:|
| Before | 3 | 1.61 | 76 s |
| A second poll for a node that sends heartbeats | 1 | 1.62 | 79 s |
| ... and `TCP_THIN_LINEAR_TIMEOUTS`, as in the next four rows | 3 | 1.50 | 70 s |
| Packets of at most 8,960 bytes | 0 | 1.53 | 79 s |
| The sender waits for each packet's acknowledgement | 0 | 1.49 | 61 s |
| A receive window that follows the rate, at least 64 KiB | 0 | 1.60 | 81 s |
| Small packets, and that window at least two packets | 0 | 1.59 | 65 s |
| The same without linear timeouts (kept) | 0 | 1.56 | 61 s |

| A restore of the weights alone on 11 hosts, with a queue of 250 kB | Share of the links |
|---|--:|
| Before | 52% |
| A window that follows the rate, with large packets | 60% |
| Packets of at most 8,960 bytes | 76% |
| A fixed receive buffer of 130 kB | 84% |
| At 200 Mbit/s: small packets / and the window | 71% / 82% |

- **Heartbeats alone do not cure it.** I had expected them to. But a node waits for the answer to each heartbeat, and that answer is lost in the same queue as the poll.
- **Linear timeouts** should have given a poll more tries within its 3 s. No run showed a gain, so they were taken out.
- **Waiting for each packet** and **a fixed buffer** did well, but both would cripple a fast or distant link. They showed that the bytes in flight are what matters.
- **A least window of 64 KiB was too large.** With a queue of 8 packets and 32 hosts it left 3 nodes marked down, where two packets left none.

## What was kept

1. A client asks for packets of at most 8,960 bytes. Ethernet carries no larger ones, so this changes nothing there.
2. On a connection that has had packets out of order, the receiver limits its window to what arrives in 10 ms and two round trips (`rpc/window.py`). Other connections are left alone.
3. A node that sent two heartbeats during a silent poll is polled once more. One heartbeat would not do, since a node that has just been cut off from the leader's packets still sends one.

The second poll is made inside `NodeRegistry.poll`, and is no new state in `conclude_health`. The check before a commit takes a node that is up after its poll to have answered it. If a silent
poll could leave a node up, a commit could count fragments that nobody had confirmed.

The writer and the order of a restore's fetches are unchanged. The plateau is now about 97% of the links, and start and tail take about a second together. The busiest node served 1.06 to
1.13 times the mean in slow and fast restores alike, so it is not what limits them here, where the nodes' links have no cap. [The results](earlier-measurements.md#links-with-short-queues) have three runs each.

## What it costs, and what is left

- A node whose heartbeats pass while its polls get no answer is down after 6 s and not 3. That is a firewall that silently drops only the leader's calls, or a disk whose listing hangs.
  Saves go around it after 1.5 s, as before. A node that is dead, or whose packets are lost in either direction, is down as soon as before.
- Loopback reorders packets on a busy machine, so windows are limited there too, mostly to megabytes. `peer_rate.py` with 3 hosts, old and new side by side at a load of over 150, took 2.2 to 3.1 s
  and 2.4 to 2.8 s. That cannot show a small loss, and it has not been run on a quiet machine.
- Where other traffic keeps a queue much longer than 10 ms, a connection that has lost packets will shrink its window and give way to that traffic. This follows from the rule, and was not measured.
  Nor was a link with a long round trip, since this kernel has no `netem`.
- With a queue of only 4 packets, some hosts fail to connect for 19 s, and use narrower stripes. No node was marked down in three runs, but one of them stored 1.94 times its bytes.
  All hosts share one kernel here, which seems to repeat their first packets at the same instant.
- With 8 workers on each of 12 hosts and only 2 GiB, a worker's pieces are smaller than a block. A host then takes in 1.74 times what it wants, so its link is 80% used but it delivers only 46%.

## On separate machines

We then ran f899b7d [on separate machines](earlier-measurements.md#a-quarter-of-the-full-count-on-separate-machines). The first fault is cured there: no live node was marked down in three runs on 6 links of 25 Mbit/s.
The second is not, and the small packets have a price. The trials below were changes of a line or two in a copy of the source, and each ran once.

**Small packets cost CPU in a tunnel.** With storage links of 600 Mbit/s and one core a machine, later commits reached 72% of the links, and 92% with both the limit on packets and the window taken out.
The storage machines spent 17 CPU seconds a GB against 9.5. With three cores the unchanged code reached 95%.

**The window must not be kept without the limit on packets.** We took out only that limit, and a commit of 30 s took 446 s. The window's least size is two small packets, which is less than one packet of 60,000 bytes.
A sender that we looked at had been held back by a window of 17,920 bytes for 99.8% of its time. We did not get to the opposite trial, of small packets without the window.

**The dense restore is far from its 75%,** with 48 hosts of eight workers on links of 400 Mbit/s.

| | Share of the links | Taken in over delivered | Out of the nodes, over unique | Live peers given up on |
|---|--:|--:|--:|--:|
| Unchanged, three runs | 46 to 47% | 1.40 | 1.55 to 1.57 | 2,500 to 2,584 |
| A peer may be silent for 20 s, and not 2 | 50% | 1.23 | 1.03 | 11 |
| No limit on packets, and no window | 53% | 1.28 | 1.18 | not recorded |

We had guessed that giving up on live peers was the cause. It is the cause of the extra reads from storage, but with more patience the restore was only 8% shorter, and the links were 62% full.
So most of the loss is still unexplained. The last row suggests that this change made such a restore slower, and not faster.
