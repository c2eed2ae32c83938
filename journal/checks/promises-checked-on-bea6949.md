# The check of the promises, repeated on bea6949

The commit is bea6949. Every server, agent and worker was a process of its own, and two stores ran at once, on three cores each. The checker is the one that was used on 9c4015d, and it was not changed.

No run lost a committed checkpoint, returned a wrong byte, mixed two steps, gave an older step than the last commit, or lost a held snapshot without one of the judge's documented excuses.
One promise, P69, is broken in a small way. The three bugs that the check found on 9c4015d and the nine direct checks that broke there no longer show.

## What was found

1. A restore in a trainer with exactly one free descriptor raises a bare `OSError`, which is not a documented error. That breaks P69. It showed in two tries of two, and not with ten free descriptors. The cause is the `mmap` in `rpc/host_channel.py`, which needs a descriptor of its own.
2. A storage node that can allocate no memory for some seconds still exits, as it did on 9c4015d. Two nodes did so, were restarted after a second, and lost nothing. One `MemoryError` came from the loop that accepts connections, and the other from asyncio itself. No numbered promise forbids that exit, but the judge reports it.

## Recorded runs

Each run had seven storage machines and four training hosts. It had three etcd members and two coordinators, unless the table says SQLite. Each was played once, with a fresh seed.
Every run ended with `verify`, and with a restore of every step while two storage machines were off. The length is the seconds of faults that were asked for, and then the seconds of the record.
In all there were 1,949 seconds, 2,828 commits, 2,202 held snapshots, 2,153 whole restores and 1,259 confirmed verbs of the operator.

| Seed | Plan | Length | Commits | Held snapshots | Restores | Violations |
|---|---|--:|--:|--:|--:|---|
| 31401 | mix, leaders, hosts, disks and blackout, on ext4 | 200, 249 | 359 | 240 | 290 | There were two reports of `outage`, which are explained below. |
| 31402 | hung, clocks, inodes, resets, garble, mtu and singles, on ext4, with signals | 200, 252 | 403 | 255 | 300 | There was none. No bad inode and no garbling was drawn. |
| 31403 | catalog, members, flicker, full and leaders, with TLS on ext4 | 200, 262 | 185 | 131 | 217 | There was none. Five catalogs were lost, but the bursts members, full and leaders were not drawn. |
| 31404 | drain, maintenance, rot, disks, full and catalog, on SQLite | 200, 251 | 872 | 512 | 523 | There was none. |
| 31405 | descriptors, memory, threads, clocks, partition and outage, on SQLite | 200, 256 | 487 | 323 | 359 | There were two reports of `server-exit`, which are the second find. |
| 31406 | Snapshots through outages (partition, outage and hosts), on SQLite | 392, 464 | 38 | 455 | 96 | There was none. This plan could fail on 9c4015d. |
| 31407 | garble, inodes and full, on SQLite and ext4 | 150, 215 | 484 | 286 | 368 | There was none. This run was added for the faults that 31402 had not drawn. |

The run 31406 shortened one constant of the coordinator, as its plan says, and had 392 s of faults in place of 420 for lack of time. The other runs used the product unchanged.

The two outages of run 31401 were one episode, in which two jobs saved nothing for 52 s and 44 s. Their restarts were waiting the documented 10 s for lost hosts when all twelve servers lost power.
The servers' processes then took 8 to 11 s to start on three cores, and the new leader began the 10 s anew. Both jobs resumed about 10 s after it led. That is overload added to a documented wait, and it is not counted as a bug.

## Direct trials

The trials made 64 checks, of which 63 held. The one that broke expects that a save of 130 MiB fails on nearly full disks (P50), and that save committed. This is a wrong assumption of the trial.
The save does not fit with full parity, but it sometimes fits with less. In two repeats in which it committed, `ls` showed that it could lose one domain, and it and the older step restored byte for byte. The other saves failed, each after about 6 s where that was timed.
One repeat, of up to twelve such saves, ran into its own limit of 70 s. The trial was left as it is. The trial of descriptors accepts any error, so the first find is among the checks that held.

The scripts of the three earlier bugs all passed: the damaged greeting, the restart that skipped a staged save, and the worker in another time namespace.

## The promises

"Held" means that nothing here broke the promise. It does not mean that every clause was tried. In particular, no run put one etcd member on an old disk while another was silent (P3), and no outage was longer than about 30 s in a run or 45 s in a trial (P51).

| Result | Promises |
|---|---|
| Broken | P69 |
| Held | P1 to P42, P44 to P57, P59 to P61, P63, P65 to P68, P70 to P76, P78 to P84, P89 to P91 |
| Held in one or two spot checks only | P62, P77, P88, P102 to P104 |
| Not checked | P43, P58, P64, P85 to P87, P92 to P101, P105 to P107 |

[The list of promises](promise-list.md) has the numbers. The first find has since been [fixed](../bugs/restore-raises-a-bare-oserror.md), and the second is [open](../bugs/node-exits-when-short-of-memory.md).
[The known issues](../../docs/known-issues.md) break some of the promises that held here, in ways that these runs did not reach. Six more bugs were fixed after bea6949, and the check was not repeated on them.
