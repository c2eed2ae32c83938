# The check of the promises on cc5024c

The commit is cc5024c, and its programs were not changed. Every server, agent and worker was a process of its own, and at most two stores ran at once.
The results are judged against the frozen list of promises, P1 to P107.

No recorded run lost a committed checkpoint, returned a wrong byte, mixed two steps, gave an older step than the last commit, or lost a held snapshot without one of the judge's documented excuses.
The direct trials found one new bug, and showed ten of the README's known issues on the real system. Fourteen promises are broken in all.

## The new bug

A verb that got no answer can be carried out after it has been asked again, which breaks P85. The operator's link failed between the handshake and the request, and the command went through a TCP forwarder.
`rewind` exited with 3, was asked again from another machine, and the job started anew. When the link healed, the first request arrived and rewound the run again. That fenced the new job and discarded its held snapshots (P51).
In the same way, a late `keep --undo` released a step that a later `keep` had confirmed, and retention deleted it (P48).
The rewind showed in two tries of two, and so did the `keep`. The bug did not show when the link failed before the handshake, nor in five tries without a forwarder.

## Known issues that break a promise

| Promise | What was seen |
|---|---|
| P24 | After a rollback through readers of one rank each, a step was committed with one rank's state from each of two tries. |
| P8 and P103 | A holder of the job token took the port of a node that had just died, and another job's restore returned its bytes with no error. This showed in a store of two nodes. With 4+2, the same simple forgery did no harm. |
| P51 | A job's own restore raised on every rank, the job died and lost a host, and the restart did not get the held snapshot. |
| P5 | A store of two domains saved nothing after its dead node was replaced under another name, and asked for `recover --force`. |
| P74 and P78 | The catalog was put back to before most nodes were replaced, and `status` blamed nodes that had been drained. `recover --force` mended it. |
| P26 | One rank read through a read-only Checkpointer of all ranks, and the job's saves then failed. |
| P20 | A rank that was 80 restores behind another got `PinExpiredError` in place of the same answer. Its agent had to be paused for that. |
| P30 | A save whose `state_dict` hook took 2 s overran a `stall_limit` of 0.5 s, and committed. |
| P96 | `dcp.load` raised for a NumPy array that a Checkpointer had saved. |
| P105 | A deeply nested pickle killed `import --trust-pickle` with SIGSEGV. |

## Recorded runs

Each run had seven storage machines and four training hosts. It had three etcd members and two coordinators, unless the table says SQLite. A burst is one to three faults at about the same time.
The jobs saved, took snapshots, restored on other layouts, described, rolled back and rewound. An operator listed, kept, removed, rewound, flushed and verified meanwhile.
Every run ended with `verify`, and with a restore of every step while two storage machines were off.

In all, eleven runs took 3,184 seconds and had 149 bursts. They recorded 6,866 commits, 4,081 held snapshots, 4,108 whole restores and 2,102 confirmed verbs, and 910 jobs were killed or stopped as part of the load.
The judge excused 118 lost snapshots, for reasons such as a fence, the job's own restore, or the loss of too many hosts.

| Seed | Faults | Seconds | Commits | Held | Restores | Result |
|---|---|--:|--:|--:|--:|---|
| 52101 | Etcd members and nodes came back on old or empty disks, and the power came and went, on ext4. | 355 | 563 | 419 | 404 | There was no violation. |
| 52102 | Disks hung, inodes rotted, clocks jumped, links reset, damaged or dropped packets, and single processes were killed, on ext4. | 325 | 622 | 343 | 417 | There was no violation. |
| 52103 | As a job died, etcd vanished for 65 s, all storage was off for 175 s, and the hosts were cut off for 120 s. | 463 | 292 | 141 | 183 | There was one report of an outage. |
| 52105 | Seven times, one etcd member missed writes, a second came back on an old or empty disk, and the third fell silent. Other machines failed too, with TLS on ext4. | 265 | 214 | 178 | 211 | There was no violation. |
| 52106 | Nodes died in turn, stale ones returned, and the catalog was old or empty, on SQLite. | 176 | 352 | 21 | 114 | There was no violation. |
| 52201 | Processes were short of memory 19 times, of threads 9 times and of descriptors 6 times, and clocks jumped, on SQLite. | 317 | 1,518 | 716 | 767 | There was one report of an error. |
| 52202 | A copy of the store ran beside it, a disk was replaced under kept steps on nearly full disks, copies differed, and signal handlers saved. There were also shortages, rot, a drain and a maintenance, on SQLite. | 260 | 1,016 | 644 | 579 | There were three reports of an agent's exit. |
| 52204 | There were outages, partitions, lost hosts, shortages and jumps of clocks, on SQLite. | 174 | 453 | 304 | 291 | There was no violation. |
| 52401 | The kinds of fault of 52101, 52102 and 52105 were played together, on ext4. | 335 | 669 | 518 | 434 | There was no violation. |
| 52402 | Most faults of 52202 were played again, with a lost catalog and a jump of clocks. This time the copy came to lead, and its operator removed a run from it. | 247 | 1,049 | 682 | 568 | There was no violation. |
| 52403 | The hosts were cut off for 150 s as a job died, and all of etcd was put back, with TLS. | 267 | 118 | 115 | 140 | There was no violation. |

The judge was not changed. Its reports were read, and none is counted as a broken promise.

- In 52103, one restart had to wait 10 s for a lost host, and the next outage twice began before that wait was over. It resumed 13 s after the storage came back.
- In 52201, `verify` raised `InternalError`, which is documented, while a node had no memory. So did 25 restores whose own agent had none.
- In 52202, an agent was started three times on a host that could start no thread, and exited each time. It started once the shortage was over.

Threads were refused, and the time of day was moved, by a preloaded library. The clocks of etcd were not moved. A hung disk took no writes, but could still be read.

## Direct trials

The last round made 121 checks, of which 113 held. The eight that broke are in the table of known issues. The other two rows of that table, and the new bug, come from scripts of their own.

- For P43, the store waited its real ten minutes, twice. It deleted orphans and 24 duplicates, and filled a new disk from 0 to 17%. In over 1,300 looks each time, no segment was on fewer than six nodes.
- For P58, snapshots and a save were skipped at once while three arenas were in use, and the held snapshot was intact afterwards.
- For P64, a Checkpointer and a `StorageWriter` continued from their process's restore, and a newer job or a rewind fenced them.
- For P85, the answers to `keep`, `rm`, `rewind`, `flush`, `verify`, `import`, `maintenance`, `drain` and `recover` were lost, and asking again did no harm.
- For P86, 47 tensors of 12 dtypes passed exactly through both formats. A tensor of 900 MiB took at most 36 MiB more memory than one of 300 MiB.
- For P87, the metrics, `status` and the warnings matched what the job saw, and the series behind four alerts followed real failures. No Prometheus was run, so no alert was seen to fire.
- For P105, 6,000 idle strangers, garbage, huge lengths and 14,412 hostile requests with the job token crashed nothing. No server took more than 321 MiB.
- For P106, another user reached none of 489 sockets, descriptors and files. If a node's folder is a shared one with the sticky bit, its top level and the disk's id stay readable, as the documents allow.
- For P107, `make demo` worked, and `make test` passed 447 tests in 4 minutes 16 seconds, with one expected failure. Both examples of the README, `first_job.py` and `train.py` ran. The recipes for systemd, Slurm and Kubernetes were not run.

## The promises

"Held" means that nothing here broke the promise. It does not mean that every clause was tried.

| Result | Promises |
|---|---|
| Broken by the new bug | P48, P51, P85 |
| Broken by a known issue | P5, P8, P20, P24, P26, P30, P51, P74, P78, P96, P103, P105 |
| Held | P1 to P4, P6, P7, P9 to P19, P21 to P23, P25, P27 to P29, P31 to P47, P49, P50, P52 to P61, P63 to P73, P75, P76, P79 to P84, P86, P87, P89 to P91, P106, P107 |
| Held in one or two spot checks only | P62, P77, P88, P92, P102, P104 |
| Not checked | P93 to P95, P97 to P101 |

Some known issues were not reached, so "held" does not clear them. They include two leaders on two copies of one etcd (P1), drained nodes that outvote the real ones (P4 and P75), an impostor on the ports of etcd (P102),
a drain that gives up a duplicate's margin (P83), busy peers (P91), outages of ten minutes or more, and those that need thousands of runs, steps or ranks. An older script for the drained nodes no longer shows that bug.

A script of the tester's, which is not in this repository, repeats the last three recorded runs and the 121 checks. It took 19 minutes on six cores.
