# The check of the promises on 12cfd57

The commit is 12cfd57, and its programs were not changed. Every server, agent and worker was a process of its own. The results are judged against the frozen list of promises, P1 to P107.

No recorded run lost a committed checkpoint, returned a wrong byte, mixed two steps, gave an older step than the last commit, or lost a held snapshot without one of the judge's documented excuses.
Five recorded runs showed one known issue. The direct trials found three new bugs, of which two have one root, and showed eight known issues. Seventeen promises are broken in all.

## The new bugs

1. **A worker that connects to its agent again is taken for gone, and its restore loses its pin.** This breaks P45, P51 and P59. It takes a worker that has fewer than two free descriptors for a moment, and a state with thousands of names.
   Retention deleted a step that an evaluator was reading, in five tries of five. A job's own restore raised on its only rank and the job exited, and the restart lacked the held snapshot in all fourteen tries in which the restore had raised.
   Without the shortage the evaluator got the right bytes, and a restore that raised for another reason left the snapshot alone in eight tries of eight.
2. **An agent that has no free descriptor for four seconds makes the store take a live rank for dead.** This breaks P60, P66 and P67, and has the same root.
   Two saves or snapshots in a row failed as the program's fault, and the next call raised `InvalidInputError`, in seven tries of seven.
   If the shortage hit only the last snapshot, `close` raised on no rank and that step was never committed, in four tries of four. Without the shortage the job ended well.
3. **A job that has not saved yet is forgotten during an outage, if 64 read-only launches have come and gone since it joined.** This breaks P26 and P66. Its first save raises `LaunchError`, though nobody has fenced it.
   It showed in three tries of three with `save_deadline=60` and a pause of the agent for 70 s, and in one try with all defaults and 620 s. With ten readers the save committed.

## Known issues that break a promise

Each of these showed in two direct trials of two.

| Promises | What was seen |
|---|---|
| P4, P21 and P74 | The catalog and five of six disks were put back while the sixth node was off, and the store gave an older step as the latest. |
| P19 | One rank left a save out, the job rolled back from memory, and a step was committed with one rank's state from each of two tries. |
| P24 | The same happened with a rollback through readers of one rank, when one rank saved again before the other had restored. |
| P80 | A step that was removed while no node could write was listed again after a rollback of the catalog. |
| P20 and P70 | A reader whose fellow rank had died got `PinExpiredError` after a change of leader and a commit. |
| P5 and P73 | After the loss of a domain with four of seven nodes, the next leader committed nothing. |
| P5 | A store of two domains saved nothing after its dead node had been replaced, and the drain was refused. |
| P26 | One rank read through a read-only Checkpointer of all ranks, and the job's saves then failed. |

## Recorded runs under all kinds of fault

Each run had seven storage machines and four training hosts. It had three etcd members and two coordinators, unless the table says SQLite.
The jobs saved, took snapshots, restored on other layouts, described, rolled back, rewound, crashed and lost hosts. An operator listed, kept, removed, rewound, flushed and verified meanwhile.
Every run ended with `verify`, and with a restore of every step while two storage machines were off.

| Seed | Faults | Seconds | Commits | Held | Restores | Result |
|---|---|--:|--:|--:|--:|---|
| 73101 | Etcd members and nodes came back on old or empty disks, and the power came and went. Disks hung, an inode rotted, clocks jumped, and links reset, damaged or dropped packets. Signals landed in every worker, on ext4. | 373 | 489 | 401 | 416 | There was no violation. |
| 28014 | The kinds of fault were those of 73101. | 347 | 624 | 395 | 432 | There was no violation. |
| 73102 | A copy of the store ran beside it, a disk was replaced under kept steps on nearly full disks, copies differed, and signal handlers saved. Processes lacked descriptors, memory and threads. There were also rot, a drain, a maintenance, jumps of clocks and a lost catalog, on SQLite. | 276 | 928 | 553 | 612 | There was no violation. |
| 28015 | The kinds of fault were those of 73102. This time the copy came to lead, and its operator removed a run from it. | 303 | 1,020 | 669 | 647 | There was no violation. |
| 73103 | An outage of 150 s began as a job died. The catalog was lost or put back, and the hosts were cut off, with TLS. | 270 | 158 | 107 | 145 | There was no violation. |
| 28016 | The kinds of fault were those of 73103. | 255 | 116 | 120 | 129 | There was no violation. |
| 73301 | Servers and agents lacked descriptors, memory and threads, leaders and hosts were lost, links reset, and single processes were killed. Signals landed in every worker. | 324 | 640 | 630 | 461 | There was no violation. |
| 73302 | The hosts were cut off for 70 s and for 130 s as jobs died. Five nodes then died in turn and swapped with the rest, with an old catalog, on SQLite. | 304 | 150 | 195 | 104 | There was one report of a hang. |

That report is no broken promise. An agent got SIGTERM just before the outage of 130 s, waited as P56 says, and stopped 0.1 s after the outage ended.
The judge was not changed. It excused 102 lost snapshots, because of a fence, the job's own restore, or the loss of too many hosts.
Threads were refused, and the time of day was moved, by a preloaded library. The clocks of etcd were not moved. A hung disk took no writes, but could still be read.

## Recorded runs with rollbacks and evaluators across changes of leader

This load and its judge are new. The store had three etcd members, two coordinators and five nodes. Every few seconds a coordinator, mostly the leader, was killed or paused, and half of the time a node, an etcd member or an agent too.
A job of three ranks saved, took snapshots, left saves out on one rank, described, rolled back itself or through a second Checkpointer, rewound, and crashed. Evaluators of two or three ranks restored up to 40 times in one launch, and some ranks closed early.
The judge caught an old step, a mixed step and two different answers that were planted in a copy of a record.

| Seed | Seconds | Faults | Commits | Held | Restores | Result |
|---|--:|--:|--:|--:|--:|---|
| 73201 | 88 | 10 | 18 | 50 | 100 | There was no violation. |
| 73202 | 217 | 43 | 132 | 106 | 433 | One evaluator raised. |
| 73203 | 237 | 39 | 434 | 124 | 405 | There was no violation. The run kept every step. |
| 73204 | 334 | 27 | 632 | 78 | 344 | There was no violation. The run kept 607 steps, and `recover` brought all back after the loss of all of etcd. |
| 73205 | 253 | 45 | 109 | 163 | 340 | Two evaluators raised. |
| 73206 | 212 | 47 | 96 | 202 | 359 | One evaluator raised. |
| 28017 | 201 | 45 | 127 | 145 | 284 | Two evaluators raised. |
| 28018 | 265 | 19 | 620 | 72 | 227 | One evaluator raised. The run kept 571 steps, and `recover` brought all back. |

In 73204 and 28018, the first 380 commits were made before the faults began, so that a commit's record was large enough to be stored in pieces.
In all seven evaluators that raised, one rank had closed at most 1.2 s before the leader was killed or paused. That is the known issue of a rank that closes during a change of leader, and it breaks P20 and P70.
One got `PinExpiredError`. The other six got `UnavailableError` after their timeout of 90 s, though the store served other launches meanwhile, since each new leader begins the minute of waiting anew.

## Direct trials

The 121 earlier checks ran twice, and 119 held both times. The other two are in the table of known issues, beside six new checks.
They include ten real minutes of levelling, lost answers to every verb, hostile requests, other users, signal handlers, copies that differ, and the README's examples.
The script for the late `rewind` of an earlier round no longer shows that bug. `shardline demo` worked. `make test` and the recipes for systemd, Slurm and Kubernetes were not run.
A restore kept its pin when its agent got SIGTERM, was killed, or handed its workers to a service agent.

## The promises

"Held" means that nothing here broke the promise. It does not mean that every clause was tried.

| Result | Promises |
|---|---|
| These broke through a new bug. | P26, P45, P51, P59, P60, P66, P67 |
| These broke through a known issue. | P4, P5, P19, P20, P21, P24, P26, P70, P73, P74, P80 |
| These held. | P1 to P3, P6 to P18, P22, P23, P25, P27 to P44, P46 to P50, P52 to P58, P61, P63 to P65, P68, P69, P71, P72, P75, P76, P78, P79, P81 to P87, P89 to P91, P105, P106 |
| These held, in a few spot checks only. | P62, P77, P88, P92, P96, P102 to P104, P107 |
| These were not checked. | P93 to P95, P97 to P101 |

Several known issues were not reached, so "held" does not clear them. They include old leaders beside a copy of the catalog (P1), a program that poses as a host or gives its own step two contents (P8 and P103),
jumps of the calendar under `keep_hourly` (P46), busy peers (P91), servers that exit for lack of memory, and those that need thousands of ranks or restores.

A script of the tester's, which is not in this repository, repeats three runs of the first kind, two of the second, the 127 checks and the new bugs, on fresh seeds. It took 19 minutes on six cores, with the seeds 28014 to 28018. The case of the last snapshot was added to it afterwards.
