# The check of the promises on cb77b18

This repeats the check of 12cfd57 on commit cb77b18, with fresh seeds and the same load and judges. The programs were not changed, and every server, agent and worker was a process of its own. Each part ran once. The results are judged against the frozen list of promises, P1 to P107.

The check found no new bug. No recorded run lost a committed checkpoint, returned a wrong byte, mixed two steps, gave an older step than the last commit, or lost a held snapshot without one of the judge's documented excuses.
The direct trials showed eight known issues, which break eleven promises. The three bugs that the check of 12cfd57 found no longer show.

## Recorded runs

In the first three runs, jobs saved, took snapshots, restored on other layouts, described, rolled back, rewound, crashed and lost hosts. An operator listed, kept, removed, rewound, flushed and verified meanwhile. Each of these ended with `verify`, and with a restore of every step while two storage machines were off.
In the last two, a job of three ranks also left saves out and rolled back through a second Checkpointer, beside long-lived evaluators.

| Seed | Faults | Seconds | Commits | Held | Restores | Result |
|---|---|--:|--:|--:|--:|---|
| 20994 | Processes were killed, paused and cut off. Etcd members and nodes came back on old or empty disks, and the power came and went. Disks hung, an inode rotted, clocks jumped, and links reset, damaged or dropped packets. Signals landed in every worker, on ext4. | 294 | 397 | 329 | 299 | There was one report of an outage. |
| 20995 | A copy of the store ran beside it, a disk was replaced on nearly full disks, copies differed, and signal handlers saved. Processes lacked descriptors, memory and threads. There were also rot, full disks, a drain, a maintenance, jumps of clocks and a lost catalog, on SQLite. | 288 | 1,035 | 643 | 650 | There was no violation. |
| 20996 | An outage of 150 s began as a job died. The catalog was put back, and the hosts were cut off, with TLS. | 253 | 98 | 61 | 122 | There was no violation. |
| 20997 | Coordinators, mostly the leader, were killed or paused, often with a node, an etcd member or an agent. There were 47 faults. | 195 | 102 | 133 | 400 | There was no violation. |
| 20998 | There were 21 faults of the same kinds, after a few hundred commits had made the record large. | 290 | 522 | 58 | 330 | There was no violation. The run kept 509 steps, and `recover` brought all back after the loss of all of etcd. |

The report of an outage comes from the way that the judge counts, and is no broken promise. For 54 s, one reader finished no restore that it had begun within that time. Its first launch waited 12 s for a dead job's save that lacked a host, and succeeded. The next lost one of its own hosts, and its other two ranks restored. The third began just before etcd lost its quorum, and finished 7 s after the members were back. The reader rested for 9 s between launches.

In the first three runs the judge excused 25 lost snapshots: 16 for the loss of too many hosts, eight for a fence, and one for the job's own restore. One restore raised `InternalError` while its agent had no free descriptor, which the judge allows.

## Direct trials

Of 132 checks, 124 held. Five of those repeat the bugs that were found on 12cfd57: the pin and the snapshot that were lost when a worker connected again, the live rank that was taken for dead, and the job that was forgotten during an outage.
The other eight failed, as they did on 12cfd57. Each is among the README's known issues.

| Promises | Known issue |
|---|---|
| P4, P21 and P74 | A rollback of the catalog goes unnoticed if every witness that answers has an old disk too, and the store gives an older step as the latest. |
| P19 | A step mixes two tries if a rank leaves out its save and the job rolls back from memory. |
| P24 | A step mixes two tries if a rank leaves out its save and the job rolls back through Checkpointers with another number of ranks. |
| P80 | A step that was removed while no node could write is listed again after a rollback of the catalog. |
| P20 and P70 | A reader whose fellow rank has died gets `PinExpiredError` after a change of leader and a commit. |
| P5 and P73 | After the loss of a domain with more than half of the nodes, the next leader commits nothing. |
| P5 | A store of two domains saves nothing after it has lost one, even with a new node. |
| P26 | Saves fail if all ranks open a second Checkpointer and only some restore through it. |

## The promises

"Held" means that nothing here broke the promise. It does not mean that every clause was tried.

| Result | Promises |
|---|---|
| These broke through a known issue. | P4, P5, P19 to P21, P24, P26, P70, P73, P74, P80 |
| These held. | P1 to P3, P6 to P18, P22, P23, P25, P27 to P61, P63 to P69, P71, P72, P75, P76, P78, P79, P81 to P87, P89 to P91, P105, P106 |
| These held, in a few spot checks only. | P62, P77, P88, P92, P96, P102 to P104, P107 |
| These were not checked. | P93 to P95, P97 to P101 |

Most of the README's known issues were not reached, so "held" does not clear them. They include old leaders beside a copy of the catalog (P1), etcd's loss of a disk while another member rejoins (P3), a program that poses as a host or gives its own step two contents (P8 and P103), the rare losses of a held snapshot (P51 and P59), a drain beside a read-only disk (P83), and busy peers (P91).
No trial was added for the known issues that were listed after 12cfd57. `make demo` and `make test` were not run.
