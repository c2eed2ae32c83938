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
