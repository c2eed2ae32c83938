# Independent records on 6ccc9b2b and bea8a10f

An independent tester's load and judge ran on real processes, with kills, pauses, cuts, lost hosts and full storage. No run had a wrong byte, a mixed step or a lost commit. The load has no archives, copies, followers, racks or adapters.

| Source | Runs | Minutes | Commits | Held snapshots | Restores | Flags |
|---|---|--:|--:|--:|--:|---|
| 6ccc9b2b | 6 on servers, 5 in a folder, 5 in a bucket | 71 | 9,416 | 6,316 | 6,141 | 2 outages, 1 `rm` |
| bea8a10f | Servers | 5 | 892 | 646 | 785 | None |
| bea8a10f | A folder | 5 | 1,056 | 503 | 585 | 1 rollback, 1 error, and 1 reader without a pin |
| bea8a10f | A bucket | 5 | 1,006 | 445 | 588 | None |

One run in a bucket was cut short, probably because another test had filled the machine's disk.

The flags on 6ccc9b2b were three bugs. [The false report of `rm --lost`](../bugs/rm-lost-takes-a-retired-step-for-lost-in-a-folder.md) is fixed. [A minute's wait after an orderly stop](../bugs/a-restart-waits-a-minute-for-agents-that-stopped-in-order.md) and [a minute that begins again](../bugs/a-reader-uses-up-a-restarts-minute.md) are open. Three more long waits fit the last of these, but were not traced to the end.

A second tester traced the flags on bea8a10f by reading the record.

- In the rollback, an agent was killed 4 ms before the snapshot began, and the judge counts only later losses. A lost mirror allows that snapshot's commit, and both restores got the right step.
- In the error, a host was cut off as its launch joined, and the constructor raised after 23 s. The release has the same rule, and the manual now says so.
- The reader without a pin is a known issue. Two of its ranks got a step that retention then took from the third.

## What became of the earlier flags

[Those records](last-checks-on-3f5fb6ea.md) were not kept, so the verdicts come from new runs with the same seeds. A script gave the same split restore with a reader on full storage. The outages were a restart's minute for silent holders. The rollbacks and errors were mistakes of the judge or of its setup.

The tester changed the judge accordingly. It now allows an outage 60 s more after all holders of a snapshot were lost, and counts each such case. It no longer excuses a lost snapshot by the job's own restore, or by a silence of under 50 s. It caught a planted wrong byte and a planted lost step.

## Other checks

- On bea8a10f, all 12 old stores of six commits listed, verified, restored on another split and took new saves.
- With the fix for [a restore's wait](../bugs/a-restore-asked-only-for-the-first-snapshot-that-it-saw.md), 800 seeds from 105000000 and 160 without servers had no violation.
- The CUDA path has still never run on a device.
