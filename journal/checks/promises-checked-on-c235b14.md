# The promises, checked on c235b14

This is the independent check of the frozen list, P1 to P107. Every server, agent and worker was a process of its own, on 17 simulated machines, or 13 with SQLite. What the clients sent and got back was recorded on one clock, and then judged. The right bytes came from a generator that owes nothing to Shardline's checksums.

**The check found three bugs.** No restore gave a wrong byte or mixed steps, and no committed checkpoint was lost.

## The runs

There were 15 runs with fresh seeds, of 5,593 s in all. Clients heard of 5,520 commits and 3,986 held snapshots, and made 3,782 restores. The operator had 2,828 verbs confirmed, of which 110 were `keep` or `keep --undo` on nearly full disks. Signal handlers made 1,485 calls, most of them within other calls, and 706 saves had a copy that differed by one bit. A fault that strikes several machines at once counts once, but killed agents and SIGTERMs count by host. Each run ended with `verify` of every step, and with a restore of the main jobs' steps while two storage machines were off.

| Run | Store | Seed | Seconds | Faults | Commits | Held | Restores | Verbs | Handlers' calls | Differing copies |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | etcd | 397580953 | 353 | It had 4 power cuts, 2 pauses, 2 partitions, 2 shortages of descriptors, 1 shortage of threads, 3 shortages of memory, 3 hangs of disks, 3 sets of bad inodes, 6 jumps of clocks, 13 killed agents, 25 SIGTERMs and 93 jobs that were killed or stopped by an error. | 765 | 311 | 502 | 206 | 203 | 88 |
| 2 | SQLite | 890074080 | 386 | It had 4 power cuts, 5 pauses, 3 emptied disks, 3 lost or old catalogs, 8 fillings of disks, 1 shortage of descriptors, 1 shortage of threads, 1 shortage of memory, 12 jumps of clocks, 3 copies of the store, 48 killed agents, 32 SIGTERMs and 148 jobs that were killed or stopped by an error. | 480 | 825 | 456 | 385 | 219 | 120 |
| 3 | etcd | 139555114 | 381 | It had 14 power cuts, 4 pauses, 7 partitions, 4 lossy or slow links, 2 shortages of descriptors, 3 shortages of threads, 4 shortages of memory, 3 failures of reads or syncs, 35 killed agents, 22 SIGTERMs and 119 jobs that were killed or stopped by an error. | 394 | 498 | 351 | 246 | 174 | 76 |
| 4 | etcd and TLS | 484955697 | 420 | It had 27 power cuts, 14 pauses, 3 partitions, 5 emptied disks, 5 old disks, 4 lost or old catalogs, 2 fillings of disks, 2 copies of the store, 22 killed agents, 17 SIGTERMs and 89 jobs that were killed or stopped by an error. | 328 | 124 | 263 | 113 | 109 | 35 |
| 5 | SQLite | 433853078 | 727 | It had 1 power cut, 9 killed agents, 7 SIGTERMs and 18 jobs that were killed or stopped by an error. The coordinator was off for 670 s around a restart. | 7 | 126 | 39 | 24 | 0 | 0 |
| 6 | SQLite | 1016632687 | 722 | It had 1 partition, 4 killed agents, 7 SIGTERMs and 22 jobs that were killed or stopped by an error. The hosts were cut off for 670 s around a restart. | 8 | 173 | 38 | 383 | 0 | 0 |
| 7 | etcd | 111798747 | 357 | It had 11 power cuts, 5 pauses, 5 partitions, 3 lossy or slow links, 2 shortages of descriptors, 2 shortages of memory, 2 hangs of disks, 1 failure of reads or syncs, 2 sets of bad inodes, 6 jumps of clocks, 25 killed agents, 13 SIGTERMs and 105 jobs that were killed or stopped by an error. | 701 | 232 | 452 | 231 | 145 | 82 |
| 8 | etcd and TLS | 33937590 | 333 | It had 22 power cuts, 9 pauses, 6 partitions, 1 lossy or slow link, 2 emptied disks, 6 old disks, 2 lost or old catalogs, 2 fillings of disks, 14 killed agents, 18 SIGTERMs and 51 jobs that were killed or stopped by an error. | 282 | 226 | 223 | 84 | 132 | 51 |
| 9 | SQLite | 393910815 | 346 | It had 10 power cuts, 4 pauses, 2 partitions, 4 emptied disks, 1 old disk, 2 lost or old catalogs, 2 rotten disks, 3 fillings of disks, 2 copies of the store, 1 drain, 2 maintenance windows, 26 killed agents, 12 SIGTERMs and 79 jobs that were killed or stopped by an error. | 596 | 341 | 352 | 351 | 237 | 119 |
| 10 | SQLite | 881669658 | 225 | It had 1 power cut, 1 partition, 6 killed agents, 9 SIGTERMs and 23 jobs that were killed or stopped by an error. Two outages lasted 80 s each, around restarts. | 9 | 217 | 76 | 44 | 40 | 23 |
| 11 | etcd | 184693505 | 192 | It had 3 hangs of disks and 27 jobs that were killed or stopped by an error. | 628 | 15 | 233 | 110 | 89 | 0 |
| 12 | SQLite | 882367206 | 335 | It had 57 power cuts, 5 pauses, 8 emptied disks, 5 old disks, 7 lost or old catalogs and 238 jobs that were killed or stopped by an error. | 648 | 13 | 188 | 117 | 0 | 0 |
| 13 | SQLite and saves of 200 MB | 786925947 | 350 | It had 4 power cuts, 5 pauses, 5 partitions, 4 lossy or slow links, 3 old disks, 3 rotten disks, 3 shortages of descriptors, 1 shortage of threads, 2 shortages of memory, 3 failures of reads or syncs, 22 killed agents, 26 SIGTERMs and 56 jobs that were killed or stopped by an error. | 116 | 390 | 225 | 220 | 0 | 0 |
| 14 | etcd and two nodes on each machine | 82655867 | 251 | It had 19 power cuts, 6 pauses, 5 partitions, 1 lossy or slow link, 1 emptied disk, 4 old disks, 3 lost or old catalogs, 9 killed agents, 8 SIGTERMs and 70 jobs that were killed or stopped by an error. | 311 | 286 | 174 | 200 | 0 | 55 |
| 15 | etcd | 522939944 | 215 | It had 7 power cuts, 2 pauses, 1 partition, 3 emptied disks, 3 lost or old catalogs, 5 fillings of disks, 2 shortages of descriptors, 1 shortage of memory, 6 jumps of clocks, 10 killed agents, 5 SIGTERMs and 58 jobs that were killed or stopped by an error. | 247 | 209 | 210 | 114 | 137 | 57 |

The programs were unchanged, except that runs 3, 4, 8, 9, 12 and 13 shortened the coordinator's ten minutes before duplicates go to 20 s. A preloaded library moved the servers' and agents' calendars, refused them threads, and made reads and syncs hang or fail. The clocks of etcd and of the workers did not jump.

## Every violation

The first three are bugs, and each also repeats in a small script.

1. **A snapshot of a kept step is reported as held, and pushes out the last one that could commit (P51).** If the job ends there, the restart goes back behind its held snapshots, with a warning. That happened once in run 3 and twice in run 13. In the script, 50 held snapshots were lost though only the worker died. The limits say that such a snapshot is given up, but neither the fifth promise nor the known issues do.
2. **A handler's `close` within `save` can leave that save with no outcome (P35, P32).** `save` returns, and its `wait` never does. A `commit` waits for all of `save_deadline`. That happened once in run 11, and in a direct trial. Commit 9c4015d does the same.
3. **One `rewind` can be refused after it has happened (P78).** If its first try is not confirmed and the restarted job commits, its next try exits with 6 or 5. With `--overwrite` it rewinds again. In run 12 that gave two violations, since a rewind that ended as refused had fenced a launch. Commit 9c4015d does the same.
4. In run 4, one job had no snapshot held for 74 s. Jobs had lost a host twice, and the restarts' waits of 10 s added up with five bursts of faults in a row. The store was not stuck.
5. In run 3, an agent that was already stopping on SIGTERM could start no thread, and exited with 1 and not 0. Nothing was lost.
6. In run 14, `flush` failed for a save whose host had been lost seven seconds before. That is documented, and the alarm was false.
7. Run 3 first gave 42 errors and two more exits, for which the judge was then weakened, as below.

## Changes to the judge

The judge now also checks handlers' calls and differing copies. It no longer excuses a lost snapshot by hosts that were cut off together with the restart, and it checks each "no such step" from `keep`. It orders commits by the listing, since clocks now jump. No time limit was changed.

It is weaker in five ways. A `commit`, `close` or `flush` may fail near the new faults, as it may near the old ones. A restore may raise `InternalError` that names a machine which is short of memory, threads or descriptors just then. A restore may raise `DataLossError` while reads fail with an I/O error on more than two disks, although those steps restored again afterwards. A rewind may be refused for lack of witnesses near a fault. A server that is started during a shortage may fail to begin.

Six bugs were planted, and the judge caught all six. One, a snapshot that is held with no mirror, escaped a run of 50 s and was caught in a longer one.

## Each promise

"Held" means that the record tested the promise under faults and no bug showed. "Spot check" means that it passed a few direct trials, or that the record tested only a part of it.

| Result | Promises |
|---|---|
| Broke | P32, P35, P51 and P78 broke, as described above. P35 otherwise held, also when handlers raised. |
| Held | P1 to P12, P14, P19 to P26, P28 to P31, P33, P39, P41, P42, P44, P45, P48, P50, P52 to P56, P59 to P61, P63, P66, P70 and P72 to P76 held. |
| Spot check | P13, P15 to P18, P27, P34, P36 to P38, P40, P43, P46, P47, P49, P57, P58, P62, P64, P65, P67 to P69, P71, P77, P79 to P91 and P102 to P107 had a spot check. |
| Not checked | P92 to P101, which concern the trainers, were not a part of this check. |

Some parts were not checked at all. They are levelling (P43), a damaged mirror (P57), the alerts (P87), a change of token (P88), any scale beyond 16 ranks (P89 to P91), forgery with a job's token (P103), compression bombs (P105), another user at an agent's socket (P106), and `make demo` and `make test` (P107). The known issues in the README were not aimed at, and "held" does not clear them.

One gap in the documents showed. `restore(rewind=True)` can raise `RefusedError`, which the API's table of errors does not list (P69).
