# The promises, checked on 9c4015d

A tester who wrote none of the code recorded what clients sent and got while machines failed under load, and checked the record against [the list of promises](promise-list.md).
The checker is that tester's own, and is not in this repository. Every server, agent and worker was a process of its own, and at most two stores ran at once.

No recorded run lost a committed checkpoint, returned a wrong byte, mixed two steps, or gave an older step than the last commit. Three new bugs were found, and none of them loses committed data.
The direct trials repeated nine failures of known kinds, and some of those do lose data or answer wrongly. Thirteen promises are broken in all.

## New bugs

1. `restart_skips_a_staged_save` breaks P27. If one host is out of touch for a few seconds, a restart does not wait for a save that all ranks have staged. It resumes from the step before, and the newer step commits behind it.
2. `worker_clock_fails_every_save` breaks P1 and P32. A trainer in another time namespace than its service agent fails every save, or has no deadline.
3. `damaged_greeting_is_a_wrong_token` breaks P69 and P66. A link that flips bits for two seconds kills a restore with an error that blames the token or the release.

## Recorded runs

Each run had seven storage machines and four training hosts. It had three etcd members and two coordinators, unless the table says SQLite. A burst is one to three faults at about the same time.
Apart from the bursts, 1,821 jobs were killed or stopped as part of the load. Every run ended with `verify`, and with a restore of every step while two storage machines were off.
The requests are given as commits, held snapshots, whole restores, and the operator's verbs. In all there were 4,165 seconds, 265 bursts, 10,663 commits, 6,648 held snapshots, 7,027 restores and 5,343 verbs.

| Seed | Plan | Seconds | Faults | Requests | Result |
|---|---|--:|---|---|---|
| 9101 | mix, leaders, hosts, disks and blackout, on ext4 | 456 | 37 bursts had 37 power cuts, 18 pauses, 11 partitions, and 8 old and 4 empty disks. | 981, 691, 706, 508 | One restore did not wait for a staged save, which is new bug 1. |
| 9102 | drain, maintenance, rot, disks, full and catalog, on SQLite | 449 | 26 bursts had 5 lost catalogs, 4 drains, 4 maintenances, 2 rotten nodes, 3 fillings of disks, and 6 old and 13 empty disks. | 2,023, 1,187, 1,176, 961 | There was no violation. |
| 9103 | hung, clocks, inodes and leaders, on ext4, with signals in the workers | 451 | 32 bursts had 14 hangs of disks, 13 jumps of clocks and 3 bad inodes. | 1,122, 933, 806, 494 | Two nodes with a bad inode could not start until their disks were replaced, which is known. |
| 9104 | descriptors, memory and threads, on SQLite | 382 | There were 22 shortages of descriptors, 14 of memory and 14 of threads. | 1,856, 1,132, 1,096, 846 | One node exited for lack of memory, and was restarted. |
| 9105 | resets, garble, mtu and singles | 456 | 13 bursts reset connections, 12 damaged packets, 7 dropped large packets, and 6 killed or paused single processes. | 1,009, 745, 754, 517 | Five calls met new bug 3. One `rm --lost` met the known race with retention. |
| 9106 | catalog, members, flicker, full, leaders and hosts, with TLS on ext4 | 453 | 17 bursts had 7 lost catalogs, 35 power cuts, and 6 old and 5 empty disks. No filling of disks was drawn. | 394, 317, 406, 202 | One `rm --lost` met the known race. |
| 9107 | minutes, outage, partition and hosts, on SQLite, with signals in the workers | 424 | 12 bursts included a pause of the whole store for 130 s and a partition of 70 s. | 405, 222, 314, 512 | There was no violation. |
| 9108 | attrition, on SQLite | 183 | In 4 bursts nodes died in turn and stale ones returned, twice with an old catalog. | 573, 20, 174, 135 | There was no violation. |
| 9201 | mix, leaders, hosts, disks and blackout, on ext4 | 198 | 15 bursts had 16 power cuts, and 5 old disks and an empty one. | 432, 339, 310, 194 | There was no violation. |
| 9202 | hung, clocks, inodes, resets, garble, mtu and singles, on ext4, with signals | 192 | 14 bursts had 4 jumps of clocks, 2 hangs of disks, 5 bad wires and 3 faults of single processes. | 437, 302, 353, 222 | Four calls met new bug 3. |
| 9203 | catalog, members, flicker, full and leaders, with TLS on ext4 | 200 | 8 bursts had a lost catalog, a filling of disks, 14 power cuts, and 3 old and 2 empty disks. | 228, 164, 222, 95 | There was no violation. |
| 9204 | drain, maintenance, rot, disks, full and catalog, on SQLite | 172 | 6 bursts had 2 lost catalogs, rot, a maintenance and a filling of disks. | 817, 406, 454, 354 | There was no violation. |
| 9205 | descriptors, memory, threads, clocks, partition and outage, on SQLite | 149 | 6 bursts had 2 shortages, 3 partitions and a pause. | 386, 190, 256, 303 | There was no violation. |

The runs 9101 and 9102 shortened one constant of the coordinator, so that duplicates went after 20 s. The other runs used the product unchanged.
Threads were refused, and the time of day was moved, by a preloaded library in the lab's own Python processes. The clocks of etcd were not moved.

The judge was changed after the runs 9103 and 9104, which were then judged again. It had given 31 false reports of retention, because it ordered commits by their time of day, and it had blamed the store
for one snapshot that was only staged on a host that was killed. It now also allows `InternalError` from a join or a restore during a shortage, of which there were 24. Two bugs that were planted afterwards were both caught.

## Direct trials

Eleven trials made 64 checks, of which 55 held and these nine broke. Each of the nine broke in both rounds, and each is of a known kind.

- Two declared replicas that differ were committed as a blend (P14).
- A defaultdict of arrays came back empty, and one array under two names was not refused (P18).
- A `save` with a large plain value blocked for about 6 s with a `stall_limit` of 0.1 s (P30).
- A replaced disk did not get a kept step back, though the disks were half empty (P42).
- A step that was kept after a rewind was overwritten (P48).
- A held snapshot was lost to a later one whose copies differed, and another to a pause of the nodes for 45 s (P51).
- An `rm` that was sent to a copy of the store with the same token removed the step from the real store (P76).

Signal handlers that saved, snapshotted or committed in the middle of other calls did no harm in about 1,250 calls of the first round, nor in the second. A restore in a trainer with no free descriptor raised `AttributeError`, which is not a documented error.

## The promises

"Held" means that nothing here broke the promise. It does not mean that every clause was tried, and it does not clear a known bug that these checks did not reach.

| Result | Promises |
|---|---|
| Broken by a new bug | P1, P27, P32, P66, P69 |
| Broken by a known bug that was seen again | P14, P18, P30, P42, P48, P51, P76, P82 |
| Held | P2, P6, P11, P12, P13, P16, P19, P22, P23, P25, P26, P31, P34, P39, P40, P44, P45, P46, P47, P53, P54, P56, P57, P63, P65, P71, P72, P74, P80, P84, P89, P90 |
| Held here, but a known bug or another tester's find seems to break it in a way that was not reached | P3, P4, P5, P7, P8, P9, P10, P15, P17, P20, P21, P24, P28, P29, P33, P35, P36, P37, P38, P41, P49, P50, P52, P55, P59, P60, P61, P67, P68, P70, P73, P75, P78, P79, P81, P83, P91 |
| Held in one or two spot checks only | P62, P77, P88, P102, P103, P104 |
| Not checked | P43, P58, P64, P85, P86, P87, P92 to P101, P105, P106, P107 |

## What the list of promises lacks

- The requirements ask that a restore does not hammer a few hot shards while most storage is idle. P91 promises that storage is read about once, but not that the reads are spread over the nodes.
- The requirements ask for a resume within minutes, and the list leaves it out with the speed figures.
- The limits say that a restore gives up waiting for a staged save after a host has been silent for 10 s. P27 names only the deadline.
- The commands say that a wrong clock costs at most one hourly and one daily checkpoint at each commit, and that `drain` takes a node out whether it is alive or dead.
- The operations page says that the store uses a sick disk again by itself once it is well, with no restart.
