# Losing the leader costs seconds, and not the save

> **Replaced in part.** [Voters](voters.md) have replaced the witnesses, and a host [no longer waits twice](leaving-a-silent-leader.md) for a paused leader.

**The problem.** A save is open for up to a minute, and the leader may die or stand still at any point in it. A
leader that only stood still wakes believing that it leads, perhaps with a commit or a deletion half sent.

**The design** (`coordinator/election/leadership.py`). The leader is whoever last wrote the leader key, and each of its
transactions checks that key's revision. There are no leases, so no clock decides what is safe, and a healthy store
writes nothing. A standby asks the leader twice a second. With no answer it posts a challenge, and takes over 2 s later
unless the leader has removed it. Agents then tell the new leader all that they told the old one, so uploads that were
under way count. No other election was built or timed. A leader that is alive but cut off is [another matter](giving-way.md).

**What it costs.** `python benchmarks/failover.py`: three etcd members, two coordinators and six nodes on one
machine, an 8 MB state, the fault just before the call. Medians of five, with the range, on 32 cores that were also
running tests.

| Lost | Save to commit, s | Restore, s |
|---|---|---|
| the standby, killed | 0.12 (0.07 to 0.26) | 0.05 (0.05 to 0.08) |
| the standby, paused | 0.08 (0.06 to 0.09) | 0.05 (0.05 to 0.06) |
| the leader, killed | 2.2 (2.2 to 2.3) | 2.3 (2.2 to 2.3) |
| the leader, paused | 6.4 (6.3 to 7.7) | 7.6 (6.4 to 7.7) |
| etcd's leader, killed | 2.3 (1.2 to 2.5) | 2.3 (1.2 to 2.4) |
| etcd's leader, paused | 2.2 (1.1 to 2.3) | 2.2 (2.2 to 3.3) |

All 60 saves and restores succeeded, and training waits for none of the save's time. A killed leader costs the
challenge's 2 s. A paused one costs more because it accepts connections: by the timers, the standby leads after 3 to
3.5 s, but an agent waits 3 s for the old leader, finds the standby not quite ready, and waits 3 s again. Asking all
coordinators at once should halve that. It was left, at three seconds for a rare fault, and [cured later](leaving-a-silent-leader.md).

**Two bugs**, both suspected from reading and then shown by a test that failed.

- A new leader showed a commit that its predecessor had written but no two nodes had witnessed: it waited 3 s for the
  nodes and went on. Losing the catalog then would have lost an acknowledged commit. It now waits for witnesses of all
  that it inherits.
- Guarding writes is not enough. A deposed leader that had not yet noticed took a launch begun under its successor for
  one long forgotten, and called it fenced. That needs no write, and makes hosts report `failed` for a save that may be
  committing. It now confirms its mandate first.

**Tests that could not fail.** With every guard taken out of `Mandate.write`, the test of a deposed leader's commit
still passed. The proxy delivered the held transaction and hung up at once, and it never took effect. The proxy now
lingers for a second, and the test fails without the guards. The test of deletion has the old leader release a pin on a
record that its successor has not touched, so that the leader key alone protects it; it fails without that one check.

## A leader that is cut off

A leader that does not reach the catalog keeps its term while a majority of the voters does, and serves only the snapshots of running jobs.
A leader that lacks a majority, hosts or several domains steps down for a standby that has them (`transfer.py`), and a host that reaches only a standby has its requests relayed (`relay.py`).
A coordinator that was started with the wrong catalog learns so from the nodes that call it, and keeps out (`coordinator/election/identity.py`).
