# Snapshots on separate machines

> **Replaced in part.** A restart now gives the silent holders of a snapshot [60 s, and not 10](giving-a-snapshot-up.md), and [reads from memory](restoring-from-memory.md) during the rescue.

One machine cannot show a host that vanishes without closing its connections. So this was run on 14 virtual machines, on cad60eb:
four storage servers with links capped at 120 Mbit/s, and ten hosts. The job is `benchmarks/snapshot_job.py` with a state of 512 MiB,
which checks every restored byte. Each line is one failure, in order, and each restart began within a few seconds of it.

| What was destroyed, and when | Ranks before → after | Newest held | Resumed from | Wait and restore |
|---|---|--:|--:|--:|
| One of four hosts, between snapshots | 8 → 10 | 9 | 9 | 32 s |
| One of five hosts, 3 s into the rescue after the workers were killed | 10 → 6 | 12 | 12 | 20 s |
| One of the three hosts that the restart was reading from, about 1 s into that restore | 6 → 6 | 27 | 28 | 37 s |
| Two of three hosts, which were a host and its partner | 6 → 8 | 29 | 28, the last commit | 17 s |

In the third line, step 28 had been staged on every rank but not yet mirrored when the workers were killed, and the leader rescued it all the
same. The hosts' links were capped at 150 Mbit/s from that line on. In the last line, the leader gave the snapshot up 11 s after the hosts were destroyed.

A commit of this state needs 18 s of the servers' links. The first and third rescues took 35 and 28 s, and the leader marked three live nodes down during the second.
Live nodes that are taken for dead on slow links are a known fault of ordinary saves too. It cost time here, and no wrong answer.
