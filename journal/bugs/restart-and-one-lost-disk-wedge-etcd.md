# A restart of one etcd member, and the loss of another's disk just then, stopped the catalog

**How it showed.** One member had the whole catalog and no majority, and the other two waited for an operator. A tester of the operator's tools found it, and it [failed `make faults`](../checks/faults-on-022a1c9a.md).

**Cause.** A member B that restarts beside a majority gives up its ID and its directory, and votes again only once it has caught up. Until then A and C are the only voters, and etcd needs both. Then C loses its disk.

**It lies within the fault model.** The record has one full disk, the crash that this caused, and one lost disk. The second empty directory was our own doing. And the window is not always a second or two: it lasts for as long as B's disk stays full.

**The rule.** If one member runs without leading, and every other member but C has resigned, C copies that member's files, writes its own ID into the copied log, and only then starts. A and C are then a majority, and B rejoins as always.
A member has resigned if it has a learner's folder and no log. One rename makes both true, and a lost disk has neither. The code is in `local/etcd/survivor.py`.

**Why the copy has every committed write.**

1. B resigns only after a write has committed without it. So A and C both have that write, and all before it.
2. From then until it has a log again, B runs only as a learner, and is stopped before it is promoted. So each later commit needed both A and C.
3. While C waits and B has resigned, nothing can commit. So A's log has every commit, and C has that log before it votes.
4. C forgets its own last votes. But since B resigned, nobody is elected without A, which remembers its own.

With two bad disks, an old copy of B's may claim falsely that it has resigned. The catalog may then go back in time, and the voters stop the store until `recover`, as for any old catalog. With two empty disks nobody has resigned, and the members wait as before.

B now gives up its directory before its ID. In the other order, a crash between the two left a log under a removed ID at the head of the line.

| Option that was not built | Why not |
|---|---|
| Let the history checker call this a lost catalog. | A has every write, so the state can be survived. |
| Start C on its empty directory under its old ID. | It is the least code, and only A could win the election. But C would vote before it had caught up. |
| Restart A with `--force-new-cluster`. | It drops the entries that A does not know to be committed. If C led, the last acknowledged write may be one of them. |
| Tell this state by the two voters that A lists. | A restarting etcd lists earlier members while it replays its log, and B may have been promoted just before it died. |
| Delete B's old directory only after the promotion. | Its ID has been removed, so A would not take its vote. |
| Keep B's old ID until the learner has caught up. | Two IDs cannot share a peer URL, and the two changes of membership would still leave a window. |
| Start B on its directory as it is. | It may be an old one, which [must not vote](old-etcd-disk-votes.md). |

**What failed.** The first version passed all of etcd's tests, and stuck in two of nine rounds of a random run. If A has restarted too, its etcd answers no client, not even the `/version` that fetches the gate's challenge. The gate now answers `/gate` itself.
That run wrote all the time, restarted B, emptied C within 1.5 s of B's decision to rejoin, and often killed more members then or during the recovery. With the fix, all 17 rounds healed, 7 of them by a copy, and each member had every acknowledged write at its revision. A round with a copy took 5 to 14 s on two crowded cores.

**What is left.** Only an empty member copies. If C's directory is damaged in that window, or is put back to before C's own last rejoin, etcd stays down until an operator empties it. That should need no `recover`, but neither case was run.

**Tests.** `tests/integration/etcd/test_etcd_rejoining.py`.

**A second reading** found no way to lose a write with one bad disk. The copy gets new checksums without a check of the old ones. So if A's log has rotted too, which is a second bad disk, C takes that rot for sound.
