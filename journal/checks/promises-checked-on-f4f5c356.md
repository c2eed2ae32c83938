# The promises, checked on f4f5c356

A tester who wrote none of the code recorded what clients sent and got while machines failed under load, and judged the record against [the list of promises](promises-of-held-restores-racks-and-stores.md).
The checker is that tester's own, and is not in this repository. Each lab machine had its own namespaces, and each server, agent and worker was a process. The right bytes came from a hash of the call and the index.

**No run lost a commit or a held snapshot within the fault model, returned a wrong byte, or mixed two steps.**

## What was found

1. **A restart waits for a slow host under a new leader,** if a commit needs that host: 127 s in the simulator, against 1 s. It breaks promise 15, and loses nothing.
   It came to light in [reading a test that had been made lighter](../replaced-tests/partners.md), and has an expected failure.
2. **Ranks that never wait for each other hold few snapshots.** The README's NumPy program has no collective. On several workers it reached step 3,973 and resumed at 1,957, and three launches in a row gained three steps each.
   It also logged 39,740 lines of "lacks rank" in five minutes. No promise is broken, since those snapshots were reported as skipped or failed. The README now says so, and there is no test.
3. **With no servers, giving a snapshot up can take longer than the 15 s in the limits.** Two hosts of a job were lost at once. One restart was still waiting after 21 s and the next after 16 s, when further faults ended them.
   The fifth promise gives the old agents up to 40 s more under a new coordinator, which would explain it. I did not trace it.
4. **The proof of the numbered records lacked a clause** in [its assumption about listings](../numbered-records.md#the-second-readers-verdict-on-the-proof).

## The runs

The machine's load was up to 190 on 32 cores, and most runs had three cores at the lowest priority. So these runs say little about speed. The limits were the earlier ones: 30 s for an outage beyond its faults, and 5.5 s for a stall.
Faults include the killing of jobs. Commits are those that a client saw. States were 1 to 8 MB, on four training hosts in two racks. Every run ended with `verify` and a restore of each listed step.

| Commit | Seed | Store, and what was special | Seconds | Faults | Commits | Held | Restores | Of them "held" | Breaches |
|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| 55e602d0 | 5001 | Servers, with the checker as it was | 156 | 133 | 268 | 336 | 162 | 0 | None |
| 55e602d0 | 5002 | Folder | 47 | 63 | 63 | 197 | 91 | 27 | None. A bug in the lab ended the faults early. |
| 55e602d0 | 5003 | Bucket | 259 | 107 | 37 | 212 | 98 | 49 | None. A bug in the lab killed MinIO twice. |
| 55e602d0 | 5004 | Folder, memory folders | 289 | 277 | 54 | 541 | 190 | 117 | None |
| 55e602d0 | 5007 | Servers, memory folders | 360 | 318 | 94 | 583 | 256 | 149 | None |
| d2daf931 | 5008 | Folder, archive and `copy` | 298 | 130 | 63 | 320 | 69 | 26 | None |
| d2daf931 | 5009 | Servers at 2 Mbit/s, crash loops | 308 | 72 | 14 | 49 | 75 | 48 | None |
| d2daf931 | 5010 | Folder, racing jobs and slips | 288 | 98 | 651 | 19 | 189 | 0 | None |
| 325eae5d | 5011 | etcd, ext4, old and empty disks, an old catalog | 355 | 207 | 304 | 312 | 227 | 88 | None |
| 9af316df | 5012 | Bucket with outages, archive and `copy` | 362 | 161 | 49 | 393 | 118 | 63 | None |
| f4f5c356 | 5013 | etcd, archive and `copy` | 389 | 365 | 466 | 771 | 347 | 144 | One error, see below |
| f4f5c356 | 5014 | Folder, archive and `copy` | 304 | 410 | 433 | 851 | 333 | 157 | One error, see below |
| f4f5c356 | 5015 | Slow bucket, crash loops and racing jobs | 334 | 139 | 438 | 220 | 250 | 72 | One error, see below |
| 022a1c9a | 5017 | Servers, archive and `copy` | 159 | 191 | 82 | 440 | 149 | 68 | None |

In the first thirteen, 53 restarts got the newest snapshot without two hosts of a rack, 130 without one host, and 75 got one that an earlier restart had restored too. There were 410 restores from an archive and 180 from copies, and 99 copies were sent SIGKILL.
Snapshots were lost with an excuse 210 times: 126 with hosts of both copies gone, 80 fenced and 4 rewound.

**The judge was changed after it had flagged those three errors.** Twice a reader's restore after `describe("held")` raised, since the job had moved on. Once all ranks raised because some had been killed during the restore.
The API's page documents both, and the judge now allows them only for those causes. It also became stricter twice: copies that differ are a breach, and a restart is owed the snapshots of four launches. All records were judged again.

The README's programs ran as they stand on two and then three workers. They were then killed in seven ways and restarted on one to four workers, with a checksum of the weights and AdamW's moments at each step, and nine verbs ran on the result. Nothing was wrong.

| Commit | Seed | Programs | Restarts |
|---|--:|---|--:|
| 55e602d0 | 5005 | Its own, on a folder | 16 |
| d2daf931 | 5006 | Those of 2346c71, on servers. Two earlier tries ended in bugs of the lab. | 10 |
| f4f5c356 | 5016 | Its own, on a folder | 16 |

## The judge can fail

The rule that a restore discards its launch's snapshots is gone. In its place, such a restore excuses no loss.

| Planted in the product | Caught as |
|---|---|
| "held" gives the last commit; mirrors stay in their rack; held before the mirror | A lost snapshot: 7, 2 and 1 times |
| A restart does not wait for the rescue | A lost snapshot, twice. The plant's first form only hung. |
| `generation` is ignored | Missed at first, since Shardline failed those snapshots for differing copies. That is now a rule. |
| A commit is forgotten; `keep` is ignored | An old latest step; a kept step that is gone |

I also made the record of seed 5014 wrong in ten ways, and the judge caught 53 of 58 such records. In the other five, several hosts had been lost or a reader came during a fault, which excuses a loss.

## Not checked

Stored trees beyond the README's model and optimizer, large states, TLS, drains, rot, full disks, wrong clocks, read-only access, an archive on servers or in a bucket, and a store that 2346c71 wrote.
