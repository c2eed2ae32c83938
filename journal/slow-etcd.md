# An etcd that is correct but slow

> **Replaced in part.** A leader that cannot reach etcd no longer steps down, but [keeps its term while a majority of the voters does](training-through-outages.md).

**The problem.** Every request to etcd had one second, so that a paused member would be passed over quickly. When writes took 1.1 s, each claim of the
leader key took effect and timed out, and no coordinator ever learnt that it had won. A member that is slow and one that is lost need different waits.

**How it was measured.** `python benchmarks/slow_etcd.py SECONDS` uses strace to delay every `fdatasync` of all three members' logs. That is harsher than
delaying replies in a proxy, as the tests do: reads wait behind writes, a write behind another takes twice as long, and heartbeats stop meanwhile.
All figures are from 32 shared cores at a load average of 70 to 180.

| Option | Disks of 2 s: save, failover | Disks of 4 s | Save after etcd's leader is killed (`benchmarks/failover.py`) |
|---|---|---|---|
| One second for everything | no commit in 60 s | no commit in 60 s | 2.3 s ([earlier](failover.md)) |
| A timeout that doubles and halves with experience (e770836) | 4 to 12 s, 11.7 s | no commit in 60 s | not measured |
| 8 s once the member has answered `/version` | 4 to 7 s, 8.7 s | no commit in 60 s (reads had the timeout of the row above) | 7.25 s |
| **The same, and a read before each write** | 4 to 8 s, 8.7 to 10.8 s | see below | 1.26 s |

The adaptive timeout learns by failing, and every failed write is sent again to a disk that is already behind. A plain long wait has no such state, but a
follower that has not yet noticed its leader's death swallows a write and says so only after 7 s. A read through that follower returns as soon as there is a new leader. So each
write now follows a read, which costs one more round trip and also keeps a coordinator's writes from queueing behind others.

**Two more changes**, since with 4 s disks a save still took 45 and 55 s in two runs of three.

- A write in doubt is looked for before it is sent again, and has 30 s. etcd gives up after 7 s on a write that then commits.
- The leader stepped down after 10 s without a confirmation, which is two slow reads. With 20 s, three runs of three were well, against one of three with 10 s. But that would
  double the outage when the leader alone is cut off from etcd. It now takes three misses as well as 10 s, and misses come quickly when etcd is out of reach.

We expected two coordinators to depose each other for ever once writes outlast the 2 s of a challenge, and planned to scale that wait. In the simulator they did not, so it is unchanged.
Over 100 seeds each, a job had joined 4.7, 8.3 and 16.3 s at most after a restart of both coordinators with writes of 1.1, 2 and 4 s, and 14.1 s with writes of 0 to 4 s at random.

**The result**, in eight runs each.

| Every `fdatasync` | Save | Failover | Restore |
|---|---|---|---|
| 1.1 s | 2.4 to 3.6 s | 6.0 to 7.2 s | 1.2 s |
| 2 s | 4.2 to 8.2 s | 8.7 to 10.8 s | 2.1 to 2.2 s |
| 4 s, with `ETCD_ELECTION_TIMEOUT=5000` | 8.2 to 28.2 s | 17.2 to 23.5 s | 4.1 to 8.3 s |

**What is left.** With 4 s disks and etcd's default election timeout of 1 s, 3 runs of 13 stalled for more than 60 s. In the two whose logs we kept, etcd itself had lost its leader and
was mostly without one for the rest of the run. Our members keep the default, since five seconds would be added to every loss of etcd's leader. Writes of more than about 6 s are beyond what the store rides out.
