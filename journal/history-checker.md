# The history checker

> **Replaced in part.** The rules *fresh* and *kept* now follow [the rule for a first save](continuing-a-run.md), and the excuses [are narrower](narrower-excuses.md).

Named tests force the orders that somebody thought of. `tests/history/` looks for the others. Its author did not write
the store.

```sh
cd tests && ../.venv/bin/python -m history run --out /tmp/history    # 1,000 faults on six stores, 5 to 7 minutes
../.venv/bin/python -m history judge /tmp/history/*/history.jsonl    # check the records again
```

`make faults` makes three such runs, beside the simulator and the soaks. [Another page](why-the-checker-missed.md) says why the checker
once missed the losses that programs and operators cause, and how it looks for them now. [A third](checking-snapshots.md) is about snapshots.

## What is promised, and how the record shows a breach

| Name | Promise | A violation is |
|---|---|---|
| bytes | A restore is byte-identical on any layout, and never a mix, not even of two tries at one step. | Any word that is not of the one save returned, or not in its place; another step than was named. |
| one step | All ranks get the same answer. | Two answers to a launch's n-th restore. |
| latest | The latest committed, or the last commit of a named step. | An older save, when a newer one was confirmed or restored before the call. |
| final | Saved means committed. Never a partial save. Outcomes are final. | A save is confirmed or restored that some rank had not made, or was told had failed or been skipped. |
| kept | Nothing confirmed is lost. Retention spares the newest, and what a job that has not restored found. | "None", after a commit; a named step missing before `keep_last` others can have committed, not counting those from such a job on. |
| pin | Retention spares what is being read. | `PinExpiredError` sooner than the pin can have run out. |
| survives | Any one node or failure domain can be lost. | Any `DataLossError`. |
| fence | A launch fences older ones at its first accepted save or rewind. | A commit or a rewind that began after a newer launch's commit, or any rewind from outside, was confirmed; a `save` that does not raise after an outcome has told of the fence. An old save that lands on top of a newer launch's counts as *latest*. |
| bystander | Joining, restoring and a refused save or rewind fence nobody. | A launch is told that it is fenced, though no newer one can have saved or rewound, and no catalog that knew it was lost. |
| rollback | A restore fails its launch's saves that lack a rank. | Such a save is still in flight after the restore. |
| fresh | A job that has not restored needs `overwrite` to save at or below another's step. | It commits such a step; or a job is refused that has restored, has passed `overwrite`, or is above all others. |
| rewind | A rewind lasts. A second one to that step needs `overwrite` if there are commits since. | A restore gets what a confirmed rewind had undone; a second rewind discards commits; a read-only launch rewinds; a refusal with no cause. |
| copies | Copies that differ fail the save. | Such a save commits, or one with equal copies fails for that reason. |
| told | No save is lost in silence. | `wait` or `last_commit` disagrees with the outcomes; `close` is silent about an unread save that did not commit, or raises otherwise; `save` does not raise after two unread failures of the state, or raises after one. |
| stall | A save blocks within its limit. | A call half a second over `stall_limit`, not counting time in which the process stood still. |
| skip | Skipped, never queued. | A save not skipped with one in flight, or skipped with none. |
| errors | Faults cost time, never a right answer. | Any error but silence, a refused join, a lost catalog after one was lost, or a refusal that a rule above allows. From `save`, silence is one too. |
| heals | Whatever comes back catches up. | No commit and restore within 120 s of a burst of faults. At the end: a call that hangs, `tolerates` below 2, a damaged segment that a checkpoint needs, a listed checkpoint that does not restore (also with a node down), a server that crashed. |
| works | | Fewer commits or restores than half the faults; or, while a fault is in force, than a tenth. Next to nothing passed from host to host. Any of 17 kinds of mistake and refusal that the record does not show. |

## Choices

- **One conductor orders the record.** A worker has each call written down before it and each answer after it, so no two
  clocks are ever compared, and the same code runs on one machine and on ten.
- **Every 64-bit word holds its save and its position**, scrambled reversibly. The store's checksums play no part.
- **A network namespace for each process or host**, on a bridge. A partition gives the sender a wrong MAC address for the
  peer: silent, one-way, and for every port. Disks are tmpfs, and are filled by shrinking them. This needs no root. Without
  user namespaces or `ip`, the run goes on with no partitions or full disks, and says so.
- **Three faults at a time, and one disk in doubt.** Another is damaged only when `tolerates` is at least 1, every etcd
  member serves, `recover` has succeeded, and the files that we spoilt have been rewritten. The seed fixes what is drawn, but
  not the timing.
- **Kinds of damage take turns.** Drawn freely, a catalog was lost in 6 of 1,022 faults; in turns, in 34 of 1,026.

## Bugs found

| Run | What the record showed | Cause | |
|---|---|---|---|
| first, 99 faults | `recover` succeeded, and then the store refused everything for good. | etcd was rolled back under a running leader. Its key was unchanged, so it said "Serving" and recovered nothing. | Fixed: it also checks its newest write. |
| long 1 | Twice, a save was staged while the one before had no outcome. | The worker forgot the save in flight, logged, and only then set the outcome. | Fixed: one step. |
| long 2 | `PinExpiredError` after 8 s, with pins of 30 s. | Two ranks gave up restore n unheard and made n+1. The third then found n used up, though it was never answered. | Fixed: `Launch.unasked`. |
| long 3 | Damaged files stayed in three stores. | Their logs show nodes with two fragments of one segment. At full width, repair ignored a rotten spare. | Fixed: it is rewritten. |
| by reading, then reproduced | Half of one try at a step committed with half of the next. | A rank late for the first try looks like one that missed it. | A limit in docs/promises.md. |

**Unexplained:** in long run 1 a coordinator ended once with nothing in its log. We did not keep exit statuses then. Now we
do, and a death by a signal is a violation. It has not recurred. (etcd exits on a full disk, and is started again.)

**Two mistakes of the checker's own.**
- A second swap could put a node's fragments back, and it then waited for their repair. It now leaves damaged files alone. We
  blamed long run 2's one damaged store on this; it may as well have been a spare.
- Long run 4 failed on one damaged file, of a 4+2 segment that the upload had abandoned and written again as 3+2. No manifest
  names such a segment, so nothing mends it, and it takes space until its save is retired. Now whatever stays damaged for 120 s
  is destroyed on every node, and no checkpoint may miss it. A store whose nodes ignore rot still fails, under *heals* and
  *survives*. Long run 5 left nothing damaged, so it did not need this.

## Results

**The long run**, the fifth, all on seed 1: three stores on SQLite and three on etcd, 4 min 44 s, about 9 cores.

| Faults | Saves committed | Failed | Skipped | Restores | Violations |
|---|---|---|---|---|---|
| 1,026 | 2,887 (1,990 during a fault) | 645 | 612 | 2,290 (1,508 during a fault) | 0 |

282 pauses, 246 kills, 8 kills of everything, 154 partitions, 144 one-way, 78 full disks, 17 empty and 17 old disks, 17 flips,
18 swaps, 15 truncations, 15 empty and 15 old catalogs. A fault that spoils fragments spoils all of a node's.

**Planted bugs** (`planted.py`) were each caught in the first burst of faults, in 6 to 14 s: no fencing as *fence*, no pin as
*pin*, no checksum as *bytes*, each rank resolving alone as *one step*. They and a short run on each catalog, then of 25 faults, are part of
`make test`. The short run took a minute; two at once, on two cores shared with the long run, took 209 s and passed.

**On ten virtual machines** (`history machine` on nine, `history conduct` on the tenth; etcd; before the last two fixes), with
faults from outside, in 225 s: power cut to all nine at once four times, each at most 0.14 s of record after a confirmed commit;
to the six servers once; to single machines twice; two one-way partitions; four clock jumps of 2 hours to a day; and one machine
destroyed, with its node and etcd member. 1,227 saves committed, 621 restores, no violation. After each cut to all, commits paused
for under 4 s. With `fsync` removed from the nodes, one cut gave 73 `DataLossError`s.

## The check repeated on 397772b

After sharing between hosts, direct I/O and the turnstile, by somebody who wrote none of them. The long runs were each on one
virtual machine with 8 cores, with partitions and full disks, and took under 5 minutes.

| Run | Faults | Saves committed (during a fault) | Restores (during a fault) | Peers gone around | Violations |
|---|---|---|---|---|---|
| long, seed 1 | 1,025 | 2,724 (1,874) | 1,713 (1,035) | 86 | 0 |
| long, seed 3 | 1,024 | 2,124 (1,389) | 1,777 (1,121) | 109 | 0 |
| ten machines, 235 s | the same as above | 1,179 | 549 | 12 | 0 |
| ten machines, no `fsync` | one power cut | 236 | 87 | | 20 `DataLossError`s, as it must |

**The peer paths are exercised.** A restore succeeds without them too, so hosts now report what their agents serve, and too little is a
violation. Seed 3 had this: 5.1 GB passed between hosts, 3.2 GB during a fault. Two bugs planted by hand, zeroed strips and
zeroed blocks from a peer, were each caught as *bytes* in a run of 18 faults.

**Changes to fault tests, reviewed.**
- Leaving damaged files alone is as strict: all of the node's files still end up damaged.
- Destroying what stays damaged is as strict for all that a checkpoint needs. It no longer notices a damaged file of a
  retired save that was never deleted; the soak watches disk use.
- The peer that was "forever loading" became "crawling" and "cut off from storage". That is **not as strict**: neither reaches the
  bound on a home that keeps saying that it waits, which went from 10 s to 300 s. Put back, the old ailment failed the test at its
  `timeout` of 120 s. With 600 s it passed, in 308 s. The bound was then tied to `timeout` (074d9ea), after the runs above.

## Not covered

- No `PerRank` values, and [more](why-the-checker-missed.md#what-it-still-does-not-cover). No save has more than one segment for each host.
- No peer sends damaged bytes or crawls. Only `test_sharing.py` has those.
- Bits are flipped in fragments only, not in notes or catalog files. A catalog is never lost while a node's disk is in doubt.
- On one machine `fsync` does nothing, as the disks are memory. Only separate machines test it.

**The short run was too short for its floor on sharing.** It failed once, with 2,167 kB from peers during 27 faults against a floor of 2,700 and
no promise broken. The record mostly explains it: seven of the ten restores that fell within faults had a single host, and others were of
1 MB or had a host that was dead or cut off. Adding faults until the floor was met (917a927) was rejected in review, as that is running until it
passes. The run now has a fixed 75 faults for 25, on the same seed and with the same floors for each fault, and is judged once. Review accepted that, noting that a
longer run can average away an early lapse, and that two restores with reachable hosts shared nothing, probably for their small size.

**The check repeated on f1d4a38**, after the coordinator began to defend its lead on a thread, a waiting peer was believed for a quarter of the
timeout, and etcd kept ten seconds of history. Each run was made once, and none had a violation. Long, seed 1: 1,026 faults, 2,689 saves committed
(1,872 during a fault), 1,858 restores (1,104). Long, seed 3: 1,024 faults, 2,607 saves (1,724), 1,857 restores (1,115). Ten machines, 225 s, the same
faults as above: 954 saves, 463 restores. That is a fifth fewer saves than on 397772b in 235 s, and the cause was not looked for. With seed 1, one
damaged fragment was never mended; its segment was destroyed, and no checkpoint missed it. The run without `fsync` was not repeated.

## Overlapped saves and warm restores, checked on 633c0a9

By somebody who wrote neither.

| What is promised | A violation is | Planted bug, and time to catch it |
|---|---|---|
| The state may change once `wait_staged` returns, and plain values once `save` does. | *bytes*: both are erased at that moment. | `staged-early`, 24 s |
| A skipped save's `wait_staged` covers the copy under way. | *bytes* | `skip-staged-early`, 125 s |
| With `overlap`, `save` returns before the copy. | *stall*: a call of over 1.5 s, as when the copy is held up for 2. | `no-overlap`, 26 s |
| `wait_staged` returns within `stall_limit`, and a late copy has failed by then. | *stall* | `no-stall-limit`, 25 s |
| Half a copy never shows. | *final*: a save that a rank died in is confirmed or restored. | by hand |
| Memory that a later save has begun to overwrite is never served. | *bytes* | `overwritten-memory`, 19 s |
| Kept blocks are checked against the stored checksums. | *bytes*, with bits flipped after the commit. | `rotten-memory`, 27 s |
| A keeper that is killed, paused or cut off costs only time. | *errors*, *survives*, *heals* | |

**Warm memory would hide damaged nodes**, and the checker had been warm since warm restores became the default. So each host now has two
agents. The three old runs use the cold one, with their old workload, and must meet the old floors and make progress by themselves. Two new runs
use the warm one. A fault against a worker or an agent strikes one of each sort. Before the last audit, with a node down, the warm agents are
killed. Too few overlapped commits, held-up copies or bytes from memory are violations of *works*, as is a cold run served from memory.

| Long run, 8 cores | Faults | Cold: commits, restores | Warm: commits (overlapped), restores | From memory (during a fault) | Copies held up, killed | Violations |
|---|---|---|---|---|---|---|
| seed 1, 390 s | 1,025 | 1,813, 2,034 | 484 (462), 1,350 | 4.8 GB (2.2) | 151, 76 | 0 |
| seed 3, 468 s | 1,023 | 1,067, 1,848 | 425 (394), 1,218 | 3.6 GB (1.5) | 129, 57 | 0 |

Each flipped bits in 124 kept arenas. A save counts as overlapped if it was on any rank. Cold commits are well below the 2,600 of before.
Five runs now share cores that three had filled, but we did not prove that to be the whole cause.

**What went wrong on the way.**
- With one copy in a hundred held up, `no-overlap` and `no-stall-limit` survived 150 faults. It is now one in twenty, and is judged as soon
  as `wait_staged` returns.
- With only the first warm run, seed 1 passed twice, but seed 3 failed *works*: one store served 14.8 MB from memory during faults, against
  a floor of 17.1. No promise was broken. That store served only an eighth of the run's restores from memory, probably as later saves kept
  overwriting it. The floor and the seed stayed, and the second, calm run was added. Nobody else has reviewed that yet.
- One short run failed because a paused node died of SIGHUP, just as the shell that had put the test in the background ended. A paused `sleep`
  died in the same way on that machine. The run was then made in the foreground, and passed.

**Changes to fault tests, reviewed.** The harness's cold default and the ailing agent's new `send` are as strict as before. Failing on a dead
server makes the soak stricter. Its warm restores made it **less strict**, as they spared the nodes, so it is cold again unless given `--warm`.
With 1,000 saves on SQLite, the cold soak passed. The warm one **failed**: a node grew from 83.1 to 88.7 MB, where 88.3 is allowed. The cause is not known.
Both fail with 200 saves, when the run's record is still growing.

**Not covered.** Ranks also die just after `wait_staged`, but under faults nothing says that their save must commit. No restore or `close` comes
during a copy. The ten machines were not repeated.

## The check repeated on e89780a

By somebody who wrote none of it. Each run was made once, on virtual machines.

| Run | Faults | Cold: commits, restores | Warm: commits (overlapped), restores | From memory | Violations |
|---|---|---|---|---|---|
| long, seed 1, 375 s | 1,026 | 2,668, 2,305 | 572 (535), 1,491 | 5.4 GB | 0 |
| long, seed 3, 459 s | 1,026 | 2,352, 2,111 | 574 (532), 1,426 | 5.4 GB | 0 |
| ten machines, 225 s | the same as above | 879, 507 | 170 (161), 328 | 1.4 GB | 0 |
| ten machines, no `fsync` | one power cut | 224, 61 | 29 (28), 58 | 0.2 GB | 139 `DataLossError`s, as it must |

With seed 3 one damaged fragment was never mended; its segment was destroyed, and no checkpoint missed it. `test_history.py` passed.
The six planted bugs of overlap and warm restores were each caught under their own promise: `skip-staged-early` in 157 s, by a single
violation, and the rest in under 30 s. Their refitted edits plant the same bugs, though `staged-early` now also keeps `restore` and `close` from waiting.

**Two wrong answers that the checker cannot see**, found by reading and then reproduced. Both came with 016f7bd, which marks a save as in flight too late.
- A signal handler that saves during a plain save's copy is not skipped. Step 1 was `committed`, and restored with the bytes of step 2.
- If an interrupt (injected here) ends an overlapped `save` just after its copy is queued, `restore` does not wait for that copy. Step 2 was committed with the arrays of step 1.

**`calm-warm`, reviewed.** The check is as strict as before there were warm runs, but **not as strict** as the one that seed 3 failed. The warm floors are sums over both
runs, so the calm one can cover for the swift one: alone, it met the floor on overlapped commits in 10 of 12 stores. The swift one did meet that floor in all 12
(49 to 102, against 17). Whether it meets the floor on bytes from memory, which is the one that failed, the record cannot say. Each run needs floors of its own.

## The check repeated on 5d63b2c

Again by somebody who wrote none of it, once each, on virtual machines.

| Run | Faults | Cold: commits, restores | Warm: commits (overlapped), restores | From memory | Violations |
|---|---|---|---|---|---|
| long, seed 1, 350 s | 1,026 | 2,930, 2,424 | 604 (566), 1,595 | 6.4 GB | 0 |
| long, seed 3, 370 s | 1,026 | 2,573, 2,451 | 603 (550), 1,572 | 6.0 GB | 0 |
| ten machines, 225 s | the same as above | 1,262, 582 | 171 (162), 336 | 1.3 GB | 0 |
| ten machines, no `fsync` | one power cut | 257, 104 | 28 (27), 59 | 0.2 GB | 82 `DataLossError`s, as it must |

`staged-early`, `no-overlap` and `no-stall-limit` were each caught under their own promise in 18 s, and `skip-staged-early` in 103 s.

**The swift warm run has its own floors again**, all but that on held-up copies, which was still a sum. It met them all, in all 12 stores: at least 93.8 MB from memory
during faults (against 17.1), 49 overlapped commits (17) and 16 held-up copies (3).

**The checker sends no signals to a trainer's own code.** The two wrong answers of the last check are gone. Reading found three more faults, each then reproduced on 5d63b2c:
- **A hang.** Real interrupts at random moments of a small plain save left `close` hanging in 8 of 72 cases. Nothing marked the copy as over.
- An overlapped `save` that is interrupted (injected) after its copy has begun raises without waiting for it. A torn state was committed.
- A handler that saves at one point of `prepare` (forced) has its copy partly zeroed, and that was committed.

A first fix made every copy on the other thread. With the same random interrupts it hung in five runs of five. In the four whose stacks were taken, `save` was waiting for the lock
inside a `threading.Condition`: three times the thread pool's, and once an `Event`'s. That class takes its lock in Python, so an interrupt can leave it held.

**76d9ec6 has had only a short check.** It came through 1,343 real interrupts with no hang, and the injected one no longer tears a save. The three quick planted bugs were caught.
The long runs, the ten machines and the soak were not repeated. Two shortened runs with seed 1 broke no promise, but **both failed *works***, in the store `3-etcd`:

| Code | Faults | Swift run, from memory during faults | Floor | 5d63b2c's long run, after as many faults |
|---|---|---|---|---|
| the first fix, `--faults 400` | 432 | 1.1 MB | 7.2 | 7.4 |
| 76d9ec6, `--faults 150` | 162 | 0 | 2.7 | 0 |

So that store started slowly before the change too, and ended at 144 MB. Why it does is not known. Neither run was repeated.

## The full check repeated on 76d9ec6

By somebody who wrote none of it, once each, on virtual machines. The run without `fsync` was not repeated.

| Run | Faults | Cold: commits, restores | Warm: commits (overlapped), restores | From memory | Violations |
|---|---|---|---|---|---|
| long, seed 1, 557 s | 1,025 | 1,784, 2,150 | 492 (461), 1,515 | 4.9 GB | 0 |
| long, seed 3, 459 s | 1,026 | 1,673, 2,182 | 537 (486), 1,383 | 4.6 GB | 0 |
| ten machines, 225 s | the same as above | 812, 433 | 166 (156), 286 | 1.2 GB | 0 |

Both long runs met every floor of *works*, which the two shortened runs had missed. `skip-staged-early` was caught as *bytes* in 104 s, by three violations.
With seed 1, five damaged fragments in two stores were never mended; their segments were destroyed, and no checkpoint missed them.

**Cold commits are 35 to 39% fewer than on 5d63b2c in all three runs, and the cause is not known.** Only 634 and 568 of the long runs' came during a fault, against
some 1,800 on f1d4a38. These machines differ in speed, and 633c0a9 and e89780a had low counts too, but the two commits were not run side by side.
The long runs had `SHARDLINE_PEER_PORTS=7200-7299`. On ten machines, cold commits paused for 26, 15, 9 and 23 s at the four power cuts to all (the first pause runs into a partition), where the first such run saw under 4 s.

**On bebfca8**, the long run on one 32-core machine: 1,026 faults and no violation with seed 1 (3,976 cold commits) and with seed 3 (4,869). The ten machines and the
soaks were not repeated.

## The operator's verbs under faults

By somebody who wrote none of them. `test_operating_under_faults.py` replaces two nodes while a job saves, readers hold pins, and an operator keeps, releases, removes, verifies,
exports and imports. Leaders and nodes are killed, paused and emptied. Its record must show that no kept, recent or pinned step vanished, that no removed or failed one appeared, that
*latest* was the latest and no byte was wrong, and that all restores with two more nodes dead once `drain` returns.

Seeds 1 to 11 broke no promise, in 45 to 100 s each; 1 to 5 were repeated after the fixes below. On two cores it took 77 s, and once over 150 s on a machine with a load of 170, where it was cut off.
Three planted bugs were caught: `rm` ignoring kept steps (*lost a step that was kept*), pins ignored (`PinExpiredError`), and a drain that does not wait (a step with 3 of 4 fragments).

Four real faults, each now with a test:

| Found by | Fault |
|---|---|
| a run that never regained its margin | With a drain waiting for a node, repair spent the only free node on a fragment that the draining node still had, and not on the lost one. |
| a failure under load | For a moment a leaving node is neither listed nor drained, and `drain` said that somebody had put it back. |
| reading | An import that was fenced just after its commit said that it had failed. |
| reading | A killed import left its save open for a week, which holds up drains and slows repair. Now it renews a deadline of ten minutes. |

At first the test emptied a disk only at full margin. A draining node is given nothing that it missed, so that could wait for ever. It now asks for a margin of one, which is harsher.

Read, and left as they were: an import replaced even a kept step of its number, which is 0 by default (since 9f7d53d it refuses). The latest step of a finished run cannot be removed, so it can hold up a drain until a node is added.
`recover --force` calls drains off. A drain does not wait for a save whose first fragment on that node has not been surveyed yet, which may then commit with a margin of one.

**The conductor's change in b739984 is as strict.** It ends launches that a restarted host missed and no rank has joined. Only the lanes' lingering and the wait for the last launch read that mark; the judge does
not, and no limit or floor changed. Ranks that do join are still awaited and judged. The floors of *works* are easier to meet, but only by time that the test itself had idled.

## The check repeated on 76b8df6: no promise broken, but both long runs fail *works*

By somebody who wrote none of it, once each, on virtual machines.

| Run | Faults | Cold: commits, restores | Warm: commits (overlapped), restores | From memory | Violations |
|---|---|---|---|---|---|
| long, seed 1, 487 s | 1,024 | 1,108, 2,276 | 389 (368), 1,513 | 4.5 GB | **2 of *works*** |
| long, seed 3, 454 s | 1,026 | 1,130, 2,219 | 422 (391), 1,431 | 3.7 GB | **1 of *works*** |
| ten machines, 225 s | the same as above | 1,053, 617 | 175 (166), 399 | 1.7 GB | 0 |
| ten machines, no `fsync` | one power cut | 229, 73 | 29 (28), 69 | 0.2 GB | 135 `DataLossError`s, as it must |
| the operator's verbs, seeds 1 to 4, 45 to 67 s | 10 each | | | | 0 |

No server or agent logged a traceback, and only etcd members on full disks ended by themselves.

**In three of twelve stores the swift warm run served too little from memory during faults:** 16.1, 3.5 and 8.2 MB, against 17. The cause is not proved. Both machines' 8 cores
were full, and cold commits are a third fewer than on 76d9ec6, with as many saves failed as committed. Runs of 150 faults, in pairs on one machine, did not single out a change: 272 cold commits against
bf80f0b's 277, 356 against 334 with the old conductor, and 239 against 299 with the old store. This code missed that floor in two of its three, and bf80f0b missed it too.

**Changes to fault tests, reviewed.**

| Change | Verdict |
|---|---|
| The import that dies takes step 2. | Stricter: its bytes were those of step 1, so a wrong commit could have passed for the right one. |
| A disk is emptied at a margin of one. | As strict, and harsher. The full margin is still demanded at the end. |
| `TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1` | As strict on the store. But it is set for every `torchrun`, so no test has PyTorch's default rendezvous, though only the elastic one needs it. |
| Strided shards are refused on load. | Stricter. The save must still raise, and the load is new. |
| `verify`'s test flips a cell's byte, and not a checksum's. | As strict. With only checksums flipped, the step can be restored. The old form passed three times of three here, and `test_formats.py` flips any bit. |
| The test of tokens moved to `test_security.py`; renamed calls. | As strict. It now tries every request of every role. |
| A `StorageWriter` is fenced by a foreign launch. | That is right, but the same edit is **not as strict**: it gave the fenced save the options of the one before. With other options, as the old test had, a fenced job begins a new launch, commits, and fences its successor. Found by reading. |

## The check repeated on 14f97dd: every run passes

By somebody who wrote none of it, once each, with the tests unchanged.

| Run | Faults | Cold: commits, restores | Warm: commits (overlapped), restores | From memory | Violations |
|---|---|---|---|---|---|
| long, seed 1, 370 s | 1,025 | 2,460, 2,376 | 475 (450), 1,580 | 5.8 GB | 0 |
| long, seed 3, 356 s | 1,026 | 2,417, 2,485 | 544 (498), 1,605 | 5.9 GB | 0 |
| ten machines, 225 s | the same as above | 1,424, 674 | 205 (195), 463 | 1.9 GB | 0 |
| ten machines, no `fsync` | one power cut | 248, 71 | 28 (27), 64 | 0.2 GB | 159 `DataLossError`s, as it must |
| the operator's verbs, seed 1, 53 s | 10 | | | | 0 |

**The long runs were on another, larger machine than those that missed the floor of *works* on 76b8df6:** both at once on 32 cores, where those had a virtual machine of 8 cores each.
In the poorest of the twelve stores the swift warm run now served 55 MB from memory during faults, against a floor of 17. That does not show that 8 cores would meet it, and the cause of that miss is still not proved.

No server or agent logged a traceback. The hosts' logs hold the errors that ranks raised and the record has, and the test's own hosts failing to reach the conductor. In the long runs
only etcd members ended by themselves, 11 times, each on a full disk. On ten machines such exits are not counted, but no server's log shows a crash.

## The fault tests' changes for etcd's closed ports, reviewed

By somebody who wrote none of them.

| Change | Verdict |
|---|---|
| `etcd_cluster.py`, `test_catalog.py` and `history/faults.py` pass the token. | As strict: no assertion, limit or timing changed. With a wrong token `faults.py` would silently spare the disks of stores with etcd, but it has the members' own. |
| The control with bare etcd gets a client port and the peers' certificate. | As strict. The faults are the same, and it must still read the old value. |
| A second copy of a member gets the token. | As strict. It must still fail on the port, and not for want of a token. |
| `test_tls.py`: no certificate of the operator's opens the peer port, and a job's token does not open the client port. | The second is new. The first **could not fail**: the test's own client refused the member's certificate. Now it accepts any, so that only the member can refuse. |

One short run on 7463137, at a load average of 150 to 290: 162 faults, 11 of them against etcd, 768 cold commits and 644 restores. No promise was broken, and no server logged a traceback.
It **fails *works***: in one store of six, the swift warm run served nothing from memory during a fault.
After the review's fixes, one on 6c34c01 with three stores, all with etcd: 161 faults, 26 against etcd, and no violation. Members ended by themselves three times, each on a full disk.

## Why eight cores missed the floor on bytes from memory

On eight cores, 0ba9a5e with seed 3 missed it again: 5.3 MB in one store. Its agents and leaders were made to log what they kept, and why they said no.

**It was not the leader's quarter of a second.** That ran out for 54 of 1,596 answers to readers. Nor did any agent let go of a save for its age or for want of memory.
Asked for a save, agents had it 90 times. They had a newer one 111 times, an overwritten one 37 times, and none 288 times, mostly since an overwritten one is dropped within a second.

**The last commit of a launch was nearly always overwritten by a save that then failed:** in 119 of 134 launches, 63 of them by one that was fenced. A small save
took 2.8 s there, so one was nearly always in flight when the next launch came. That launch waits for it to commit, and only then fences. So the old
workers heard "committed" first, saved again, and overwrote the very step that their successor was about to restore. A real job that is replaced after a false alarm could do the same.

- The old launch is now told as soon as its successor begins to wait, and its workers copy nothing more.
- An agent dropped a commit once a later launch had uploaded a save. It now waits until that one has committed.

| Eight cores | Swift run from memory | During faults | In the poorest store (floor 17) | Violations |
|---|---|---|---|---|
| before, seed 3 | 684 MB | 288 MB | 5.3 MB | 1 of *works* |
| after, seed 3 | 2,726 MB | 1,154 MB | 93.8 MB | 0 |
| after, seed 1 (0526ce9) | 2,477 MB | 1,025 MB | 85.7 MB | 0 |

Other tests shared those cores for part of each run with seed 3. One more run, of a first fix that told workers only of the fence itself, was stopped early: most such saves began before it. The checker is unchanged. Its count of held-up copies now includes
some that a fenced worker never began. A save that fails for another reason still costs the warm copy, as there is one arena.

## The changes since 0ba9a5e, reviewed

By somebody who wrote none of the coordinator's, the nodes' or the agents' part. The bugs that this found are in `bugs-found.md`.

| Change to a fault test | Verdict |
|---|---|
| `held` in `test_node.py` unpacks the new listing. | As strict. With a node that lists everything as intact, the test of failed `fsync`s still fails. |
| The plant `no-fsync` also replaces `sync_directory`. | As strict: as before, no call that syncs is left in `disk.py`. All other plants still apply. None was run again for this review. |
| The disk that is emptied under its node may keep a folder. | As strict. Only "not empty" and "no such file" are borne with, so every old file goes, and the assertions are the same. |
| `until_full_width`, `status`, `log`, `serving` and `restart` replace copies of themselves. | As strict, with the same patience. The first now demands the full width of every step, where some callers looked at one. |
| `test_recover.py` and `test_security.py` run commands through `shardline()`. | Stricter: the exit code is checked too. |
| `zero_storage` in `test_warm.py` spares all saves but the first. | As strict: the older test has no other, and serials begin at 1. |
| The planner's property test puts all readers on one host. | As strict on the bytes, and now also tries rounds of 1 and 5 pieces. |

## The check repeated on 9fd4eda: no violation

By somebody who wrote none of it, once each, on virtual machines; the long runs had 8 cores each. [The soak on etcd failed](soak.md).

| Run | Faults | Cold: commits, restores | Warm: commits (overlapped), restores | From memory | Violations |
|---|---|---|---|---|---|
| long, seed 1, 340 s | 1,026 | 2,006, 2,330 | 466 (441), 1,560 | 6.4 GB | 0 |
| long, seed 3, 330 s | 1,025 | 2,469, 2,538 | 537 (496), 1,669 | 7.3 GB | 0 |
| long, seed 1, low limits, 380 s | 1,025 | 1,599, 2,234 | 447 (419), 1,553 | 6.6 GB | 0 |
| ten machines, 225 s | the same as above | 1,293, 670 | 177 (169), 455 | 2.1 GB | 0 |
| ten machines, no `fsync` | one power cut | 235, 67 | 29 (28), 61 | 0.2 GB | 137 `DataLossError`s, as it must |

No server or agent logged a traceback. In the long runs only etcd members ended by themselves, 14 times, each on a full disk. The poorest store's swift run served 88 MB from memory during faults (floor 17).

**Low limits** are `PIECES_AT_ONCE = 4` and `_SEGMENTS_ON_THE_LOOP_MAX = 0`, in a copy. Without them the checker reaches neither restores in rounds nor the leader's threads. Its cache of placements is used at any size.

| Runs of 30 faults or a few more | As it is | With low limits |
|---|---|---|
| Deliveries with more than one round | 0 of 419 | 407 of 414, with up to 13 |
| A bug planted by hand: later rounds use the first one's `PieceFinder` | missed | caught |

**Changes to fault tests, reviewed.**

| Change | Verdict |
|---|---|
| `empty_under_its_node` | As strict: no old file can stay. With no repair jobs, both of its tests fail at the refill, and the new one fails if repair forgets which fragments are only away. |
| Held-up copies include some never begun. | **Weaker, but not vacuous in these runs.** The floor counts calls, and so could be met with no copy held up; 242 of the 311 counted did overrun. The poorest store's swift run had 8, against a floor of 3. It should count saves that failed for overrunning. The other floors count commits, restores and bytes. |

**Still out of its reach,** and left to named tests: all of `docs/security.md`, as no client is hostile and TLS is off for clients; slow and lossy links; PyTorch and device arrays; kept steps and the operator's verbs;
a plain value that spans two rounds. It would also accept a launch that is told it is superseded with no successor, as any save may fail; only the floors on commits bound that.

## The check repeated on 948849a: no violation

By somebody who wrote none of it, once each, on virtual machines; the long runs had 8 cores each. [All three soaks passed](soak.md).

| Run | Faults | Cold: commits, restores | Warm: commits (overlapped), restores | From memory | Violations |
|---|---|---|---|---|---|
| long, seed 1, 587 s | 1,025 | 1,085, 2,276 | 403 (382), 1,494 | 6.7 GB | 0 |
| long, seed 3, 491 s | 1,023 | 966, 2,140 | 391 (361), 1,373 | 5.8 GB | 0 |
| long, seed 3, low limits, 626 s | 1,023 | 1,053, 2,650 | 432 (406), 1,614 | 7.8 GB | 0 |
| ten machines, 225 s | the same as above | 978, 627 | 169 (161), 436 | 2.0 GB | 0 |
| ten machines, no `fsync` | one power cut | 225, 78 | 26 (25), 64 | 0.2 GB | 119 `DataLossError`s and 2 waits in vain, as it must |

**The long runs committed about half as many cold saves as on 9fd4eda,** and took half as long again or more. The only change to the source is in choosing ports, and the checker's are fixed.
The likely cause is slower machines: their cores were full, and one Python loop took from 3.4 to 7.9 ms across them. The two commits were not run side by side. The poorest store committed 102 (floor 84).

Only etcd members ended by themselves, 14 times, each on a full disk. One coordinator logged a traceback: etcd timed out while it loaded the ledger, and it stood down and led again.
With seed 1, three damaged fragments were never mended. The checker destroyed their segments, as it does with abandoned ones, and nothing missed them.

**The floor on copies that overran, reviewed: stricter in every store, and it can fail.** The numbers are the same, but it counts a rank's own report that its copy overran, once for each save: 315 in the long runs,
where the old count was 459 calls. It is not a strict subset, as a copy that overruns without being held up counts too; 1 of the 315 did. With the reasons blanked, all 18 records fail both floors, so a reworded message
cannot pass unseen. No named test covers it. **Its margin is thin:** the poorest swift runs had 3 and 4 against a floor of 3, so a sound store may fail it on a slow machine.

## The check repeated on f3317ea: no wrong answer, but one outage that did not end

By somebody who wrote none of the store, once, as part of `make faults`. The 32 cores were shared, at a load of about 140. With seed 1, six stores met 1,015 faults and made 3,718 commits. There were two violations.

**One of *heals*: `recover` did not succeed in 120 s,** under two leaders in turn, after etcd was rolled back. Within seconds of each term's start, every node found its announcements unanswered for 3 s, while ranks still heard
of the lost catalog. Announcements and `recover` alone wait for the leader to ask its rivals. The command hangs up after 1.25 s, and since da22d5d the leader drops a request whose client has gone, so by our reading it dropped every one.
The wait is probably long because callers pass a lock one by one, on a loop that confirms the mandate anew for each request. That was not measured. The checker threw the command's errors away, and now keeps them in `logs/recover.log`.

**One of *works*: one store's swift run served 13 MB from memory during faults, against a floor of 17.** The other five served 37 to 150 MB. Of its 94 overlapped saves that ran, 55 failed, and a failed save costs the warm copy.
The [earlier fix](#why-eight-cores-missed-the-floor-on-bytes-from-memory) told an old launch to stop once its successor began to wait, and a launch now fences only when it saves. That is the likely cause, with the load, and it is not proved.
Ten stores before the drills, which add a sixth to the ranks, had served 24 to 241 MB. The floor stays.

Only etcd members ended by themselves, five times. No server or agent logged a traceback.

**What is promised, and this judge does not check.** It checks the four promises by the rules [above](#what-is-promised-and-how-the-record-shows-a-breach), on up to six ranks and some megabytes. Besides
[the gaps already listed](why-the-checker-missed.md#what-it-still-does-not-cover), named tests and the simulator are the only evidence for these:

| Promise | Why the record cannot show it |
|---|---|
| A commit is fsynced. | Disks are tmpfs, and a kill loses no write. Only the run on ten machines cuts power, and it was not repeated. |
| A node with an old or empty disk catches up before it votes or answers. | Only a wrong answer or a loss that follows would show. One disk or domain is in doubt at a time. |
| A checkpoint can lose a domain from the moment of its commit, and `tolerates` is true. | Damage waits for the store's own `tolerates`. The last audit has one domain down, and never two. |
| Failover, giving way, repair and the scrub take the stated seconds, in the stated order and at the stated rates. | Its only bound is 120 s. |
| Nodes may die one after another; the quorums of 7 domains and more; `recover --force`. | It has six domains, at most three faults at once, and never forces. |
| Retention, garbage collection and `rm` free space; `keep`, `keep_every` and `drain`. | It asks only that nothing needed is gone, and uses none of those verbs. |
| Slow or hung disks, slow or lossy links, a slow etcd. | Its faults stop, cut, fill or corrupt. |
| Bounds on memory, on reads from storage, and everything at 2,048 ranks. | It records none of them. |
| Stores in older formats, misconfigured processes, and `docs/security.md`. | It has one release, and no stranger. |

## `make faults` on 1b2a868

That commit never drops a `recover`. The likely causes of the leader's slowness with a lost catalog remain, and so does the risk of missing the floor on bytes from memory. The run took 23 minutes on 32 cores,
and shared them with the test suite for the first seven.

| Check | Faults | Commits | Violations |
|---|--:|--:|--:|
| History, seed 1 | 1,026 | 3,578 | 0 |
| History, seed 3 | 1,026 | 5,005 | 0 |
| History, whole domains and low limits | 1,025 | 4,390 | 0 |
| Simulator | 600,742 | 114,009 | 1, of [a check that was wrong](replaced-tests.md#the-probe-that-found-an-empty-run) |

All three soaks were level after 1,000 saves.

## The long checks after snapshots

**`make faults` has not passed as a whole on this code.** It ran once, on c2004cb with `FIRST=7000000`. The three soaks and one run of the history checker passed. The simulator and two runs of the history checker failed.
After each round of fixes its parts ran again on separate machines, so that a round took minutes.

| Commit | Check | Result |
|---|---|---|
| c2004cb | History checker, 3,074 faults | 4 sound programs were stopped for [unequal restores](handling-failures.md#a-slow-restore-was-taken-for-a-missing-one), which is fixed. 2 rewinds timed out while the test suite shared the machine. |
| 0e96f7c | Seeds from 7000000, 10,000 of them | 5 fail. Each was diagnosed and mended. |
| Before 57b6b80 | Seeds from 8000000, 10,000 of them | 9 fail. All but [8000385](witnesses.md#every-disk-fills-in-the-middle-of-a-commit) are mended. |
| 57b6b80 | Two runs of the history checker at once, at a load of 150 to 180 on 32 cores | 323 violations: calls that raised, missed floors, and two stores that never got going. The calls that we read had timed out. Running them together was our mistake. |
| 8a469d1 | Seeds from 9000000, 10,000 of them | 3 fail. 9001404, a crash in `recover`, is fixed in 0a29a57. |
| 0a29a57 | History checker, 18 stores on a machine each, 3,077 faults | 3 violations. No restore was wrong, and no commit or held snapshot was lost. |

These were open then, and none of them loses data. The first two are [fixed since](#five-more-sweeps).

- **Seed 8000385.** If every disk fills in the middle of a commit, restores of that run wait until there is room.
- **Seed 9000334.** A job skipped one snapshot that it need not have, just after a snapshot's outcome. The cause is not known.
- **Seed 9003126.** After a lost catalog was recovered without one node, that node is refused as a clone's, so the checkpoints stay without a margin until an operator empties it.
- **A rewind with all nodes down** (`--seed 9000001 --catalogs sqlite --faults 167`) exited as refused, and said that the catalog has the change but too few nodes do. That outcome is unknown, so the exit code should say so.
- **Two of the 18 stores made no `flush` that counted,** and so missed that floor. The floor was not lowered. Such a store now [runs on](replaced-tests.md#a-run-of-the-history-checker-that-has-not-met-every-case-yet), which has not been tried at that length.

Seed 9003126 and the rewind [were fixed later](a-catalog-that-may-be-a-copy.md#recover-gave-up-an-intact-catalog). That seed had in fact lost a step, with the operator's consent.

Each 10,000 new seeds still found something, so more defects of this rarity are likely.

## Five more sweeps

Each sweep ran fresh seeds on the code that had the fixes for the one before. A change to the source makes every seed another story, so each fix has a scripted case that fails without it.

| Source, by the subject of its last commit | Seeds | Failures |
|---|---|--:|
| Let a run of the history checker go on while it has not met every kind of rescue | 20,000 from 10000000 | 2 |
| The same, with first fixes for those two and for 9000334, not committed in that form | 20,000 from 10100000 | 11 or more, as some output was cut off |
| Let restores go on from the last settled checkpoint while a commit is stuck | 12,000 from 10300000 | 5 |
| Size the nearly full disks by the files of their own run | 15,600 from 10400000 | 5 |
| Notice snapshots that a deposed leader has released, and a claim that reuses our revision | 5,100 from 10500000 | 1 |

**The rate has not measurably fallen.** It is about 3 in 10,000, and most failures were of a kind that we saw once. These are fixed:

| Seed | Cause | Fix |
|---|---|---|
| 10311372, 10304769 | A reader never asked for a fragment's duplicate. It raised `DataLossError` if the first copy was rotten, and waited 30 s if its node was silent. | It turns to the duplicate. |
| 10405462 | Only the lost host had heard that a snapshot was held. The new leader took it for staged, and released it for a newer one that lacked that host. | The newest snapshot that needs no silent host stays too. |
| 10117786 | A process that reused a launch's name ended a new leader's wait for the launch's real host. | The leader compares the roster, and not the number of ranks. |
| 10004614 | With one slow node, each try at a rescue ended at the dead job's `save_deadline` of 3 s. | A rescue gets the 30 s more that the restart waits anyway. |
| 10411261 | A deposed leader released a snapshot that the new one then opened, and waited for until its deadline. | At first the leader looked for a gap in a host's list, which a job that takes no further snapshot never shows. The host now names what it has dropped. |
| 10403884 | Agents that had to stop waited ten minutes for another run's snapshot, which would replace a kept step. | The leader's view says so while the step is kept, and they stop. It does not give the snapshot up, since other hosts can keep it for the operator. |
| 10305714 | The emptiest disk had refused one large rebuild and so counted as full, and saves filled all the others. | [Saves still use such a disk, and fuller disks get less](nearly-full-disks.md). |
| 10403827 | A deposed leader did not know its successor's checkpoint, and called the pin expired. | It first checks that it leads. |
| 10407209 | A rolled-back etcd gave the leader's revision to another coordinator's claim, so both led. | The leader also compares the address. |
| 10103295 | A rollback erased a launch's record, and its restore waited for the whole timeout. | The restore fails at once. |
| 10116091 | The leader opened a snapshot again whose superseded commit had not ended yet. | It opens only a staged one. |
| 10003870 | A duplicate's deletion waited for a hung disk, and then took the file that repair had just rebuilt there. | The node refuses that rebuild. |
| 9000334 | A new leader told a snapshot's outcome while it still kept all older snapshots for the hosts that had not called. | Outcomes wait for that release. |

A `flush` also failed if a host reported a lost arena before the save that took it was staged. It now waits 10 s for that save. And it found nothing to flush while a launch's first snapshot,
staged by every rank, waited for its write to the catalog. An existing scripted case showed that once other changes had shifted its timing. It now waits for that too.

One fix was wrong. We had a node write a small file before it asked about a duplicate, so that a hung disk would stop it before the check and not after. Seed 10310044 then lost the other copy within 2 ms of the check,
which no store can prevent, so we removed the write and [replaced the auditor's check](replaced-tests.md#a-duplicate-that-is-lost-between-its-check-and-the-deletion-of-the-other).
We had also suspected that write of the failures on nearly full disks, but the one that we traced to its end had nothing to do with it.

Seeds 10106347, 10108909, 10111057, 10112037 and 10501521 [were closed later](whom-a-recovery-believes.md), and that note says what remains of them.

These are open:

- **A save can still fail on a store that has exactly enough room.** The case of `test_room.py` that showed it now passes, but [a limit remains](nearly-full-disks.md#what-is-open). Seed 10103631 was traced later, on b78b4a7. Nothing had leaked: before its last save, the disks had room for 3, 1, 2, 2, 1, 5 and 1 fragments,
  and the save needed two stripes of five. Only one fragment more could have been placed, and placement did not yet look at a disk's room. The aftermath had also given the disks 8% too little.
  Both have changed since, and `test_saves_go_first_to_the_disks_that_have_most_room` has that case. Seeds 10300548 and 10112010 ran the same aftermath, but on source that was not committed in that form. They pass on each of the four or five nearest commits, so they cannot be traced.

## `describe`, changed states, and floors that are aimed at

By somebody who wrote none of the store. These promises were new since b78b4a7.

| Promise | What the workload does | How the judge can fail |
|---|---|---|
| `describe` gives all ranks one answer, and the next restore reads that step. | Three restores in ten follow a `describe`. Readers pause in between, so that commits, retention and faults land there. | The rule *describe*, and the planted bug `restore-ignores-describe`. |
| Neither `describe` nor a restore of a missing step discards a snapshot. | Four launches in ten make both calls after their last snapshot, and then crash or close. | The rule *rescue*, with `describe-discards-snapshots` and `missing-step-discards-snapshots`. |
| Tiny replicated entries, `Keyed` values and flat ranges come back as they were saved. | Every state has 7 to 192 tiny entries, four keys, and a tensor in flat ranges. | The rule *bytes*, with `bundle-out-of-order` and with states that a test spoils by hand. |
| A restore casts, renames and resizes on request, and leaves the padding alone. | A third of the restores do some of these to the flat tensor. | The rule *bytes*, with `cast-not-copied`. |
| An operator's change that too few nodes confirm exits with 3. | Nothing new. Only `rewind` is called, and it meets such a fault by chance. | The rule *rewind* already rejects an exit with 6 that has no cause. A record made by hand shows it. |

The record does not cover `missing`, `unexpected`, `register_type`, the names and shapes that `describe` lists, the spot check of a snapshot's copies, or the trainers' adapters.

**The tiny entries hid a planted bug.** Every rank holds them and two tries at a step write them differently, so the store's comparison of copies failed each blend that `blend-after-rollback` made, and 279 faults brought violations of *copies*, *rollback* and *told*, but none of *final*.
The drill that rolls back now passes `may_differ=["*"]`, so that only the numbering of attempts keeps two tries apart there, and the test caught the bug in 17 s and in 20 s.

**Floors.** A store first gets its planned faults with the usual workload. If it then lacks a case, its launches are chosen to bring that case about, and the faults go on until it is met, for at most 500 more.
Each store also aims at its share of the floors that all stores must meet together. No store goes on for want of commits, restores or bytes, since those floors are there to catch a store that is slow.

**One defect was found by reading, and reproduced without a fault.** A launch that has taken a snapshot describes through a second, read-only launch, whose pin ends with the call. With `keep_last=1`, a `describe`, a `flush` and a `restore`
then raise `NotFoundError`. Nothing is lost. It is not fixed, since the leader would have to hand one launch's pin to another, and docs/api.md states the limit. The workload makes no such restore.

**The runs,** two stores at a time, on 32 cores that were shared at a load of 30 to 245.

| Seed | Stores | Faults | Commits | Violations |
|---|---|--:|--:|--:|
| 12000000 | SQLite and etcd, before these changes to the checker | 342 | 1,682 | 0 |
| 12000001 | SQLite and etcd. Both went on for cases that they lacked, by 74 and 12 faults. | 420 | 1,414 | 0 |
| 12000002 | etcd, with whole domains and low limits | 171 | 480 | 0 |
| 12000003 | SQLite, with whole domains and low limits. Every aim was forced for the first 70 faults. | 216 | 900 | 0 |
| 12000004 | SQLite, on newer code | 81 | 502 | 1 of *errors* |

**`describe` could get a sound program stopped for unequal restores.** In the last run, rank 0 saved a step that rank 1 left out, and both called `describe` and `restore`.
`describe` first waits for the rank's save in flight, and the leader hears that the restore has begun only after that wait. That wait lasts about a second if the save lacks a rank, and rank 0 was paused for 5 s in it. Meanwhile rank 1 restored and saved again, the leader failed that save
for different numbers of restores, and rank 1's next `save` raised. No data was lost. This is [an earlier defect](handling-failures.md#a-slow-restore-was-taken-for-a-missing-one) by a new path.
It [is fixed](changed-states.md) in fdfffc1.

## The long checks after the trainers

A sweep of 20,000 seeds from 13000000 on 3aff2a8 had five failures. Three were the store's, and are fixed: a flush gave a silent host no time (13000618), a restore that timed out called an intact step lost (13009429),
and a drain let go of a node because a step only seemed lost (13014660). In the other two [the check was wrong](replaced-tests.md).

`make faults FIRST=14000000` then ran once on d670179, at a load of about 70 on 32 cores. **It failed.**

| Check | Result |
|---|---|
| History checker, three runs | 3,542 faults, 11,748 commits and no violation. |
| Soaks | Both on SQLite are level. [The one on etcd fails](soak.md), which was a fault of its check. |
| 10,000 seeds | Three fail, and are dealt with below. |

| Seed | Cause | Fix |
|---|---|---|
| 14003272 | A host lost power after its ranks had staged a launch's first snapshot, and before it sent its layout. A flush waited for that snapshot until its deadline. | The flush stops waiting once that host counts as lost. |
| 14005610 | The only reachable leader was restarting, so one fetch failed to renew the placements. The fetches beside it took the old ones for confirmed, and raised `DataLossError` for a step that was intact. | Until a renewal succeeds, they raise `UnavailableError` and try again. Its second reader found that this [missed a silent leader](bugs/loss-reported-while-the-leader-is-silent.md). |
| 14004238 | A rescue committed while a check took the store for idle. | [The check allows the rescue its writes](replaced-tests.md#a-rescue-in-a-store-that-should-be-idle). |

Both fixes have a scripted case that fails without them. The first version of the second case passed on the old code too, because its state was too small for two fetches at once.
After the fixes, the history checker ran once more on 509ac89 with `--seed 15000001 --faults 500`: 675 faults, 3,239 commits and no violation. The rate of failing seeds is still about 3 in 10,000.

## Eleven stores of `make faults FIRST=41000000`, three at a time

These ran once each on 14 cores, with the seeds and the 167 planned faults that `make faults` gives them. Each was judged alone, but for the first two with domains. No check was changed. They met 2,115 faults and made 9,086 commits, with no violation.

| Run | Store | Commit | Faults | Commits | Minutes |
|---|---|---|--:|--:|--:|
| Seed 1 | 0, SQLite | f2d6fedc | 297 | 1,085 | 10.5 |
| | 1, etcd | c235b142 | 170 | 795 | 8.3 |
| Seed 3, with outages | 1, etcd | c235b142 | 174 | 997 | 11.3 |
| | 2, SQLite | c235b142 | 183 | 1,157 | 11.2 |
| | 3, etcd | c235b142 | 174 | 958 | 17.9 |
| | 5, etcd | f2d6fedc | 191 | 717 | 10.4 |
| Domains and low limits | 0 and 1 | c235b142 | 359 | 1,298 | 8.9 |
| | 2, SQLite | f2d6fedc | 171 | 605 | 6.7 |
| | 3, etcd | f2d6fedc | 189 | 596 | 7.6 |
| | 4, SQLite | f2d6fedc | 207 | 878 | 9.1 |

A twelfth, store 0 of seed 1 on c235b142, was stopped after two minutes, since four stores saturated the cores. Its first 61 faults had shown no violation. A store needs three to four cores.

**The floor on held snapshots has little to spare on SQLite.** It asks for one in three faults, and three such stores had 61 for 57, 71 for 57 and 53 for 59 at about the end of their planned faults.
The last then fell 17 behind, since the launches that aimed at its other floors have no mirror or take only two or three snapshots. It caught up after 297 faults, of the 667 that it may take.

## The tests of each promise

Besides the history checker, these tests check [the promises](../docs/promises.md).

### Saved means committed

`test_planner.py` and `test_round_trip.py` (`test_any_layout_restores_any_other`);
`test_true_size.py` (the planning at 5 TB); `test_receipts.py`;
`test_commit.py`; `test_copies.py`; `test_value_types.py`; `test_torch_objects.py`; `test_warm.py`; `test_sharing.py` (dead, frozen, slow and corrupting peers); `test_node.py` (fsync order, failed fsync); `test_formats.py` (flipped bits, misplaced bytes);
`test_repair.py` (`test_rot_beyond_repair_is_an_error_and_never_wrong_bytes`, full disks).

### One step

`test_jobs.py`; `test_first_save.py`; `test_retention.py`; `test_races.py`; `simulation/cases/test_cases.py` (the 2 s); `test_lifecycle.py` (`test_no_checkpoint_yet_is_also_one_answer_for_all_ranks`);
`test_failover.py` (`test_a_restore_keeps_its_step_and_its_pin_though_the_leader_is_lost`).

### Only the local copy blocks

`test_races.py` (`test_the_first_save_returns_with_everything_but_the_workers_frozen`,
`test_ranks_that_skip_alternate_steps_fall_back_into_step`); `test_stragglers.py`; `test_lifecycle.py`; `test_overlap.py`; `test_torch_overlap.py`; `test_memory.py`; `test_unexpected_errors.py`.

### Failure domains and retention

`test_domains.py`; `test_domain_rules.py`; `test_sick_disks.py`; `test_disk_monitor.py`; `test_repair.py`; `test_rebuild.py`; `simulation/cases/test_upkeep.py`; `simulation/cases/test_no_loss.py`; `test_commit.py`; `test_stragglers.py`; `test_races.py` (pins and deletions); `test_verbs.py`.

### Held snapshots

`test_snapshots.py`; `test_held.py`; `test_from_memory.py`; `test_racks.py`; `test_slow_hosts.py`; `test_training_through_outages.py`; `test_storage_outages.py`; `test_torchrun.py` (`test_a_killed_job_resumes_from_its_last_overlapped_snapshot_on_3_ranks`); `slurm/preemption.py`, which `make slurm` runs.
The history checker [judges it too](checking-snapshots.md).

### Slips of a program

`test_jobs.py`; `test_first_save.py`; `test_retention.py`; `test_silence.py`; `test_torch_dcp.py`; `test_torch_objects.py`.
