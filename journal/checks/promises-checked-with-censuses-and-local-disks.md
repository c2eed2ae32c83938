# The promises, checked with censuses, local disks and rewinds

An independent tester recorded what real ranks sent and got while processes and hosts were killed, paused, cut off and restarted. The tester is a model that wrote none of the product. Its load and judge extend [an earlier one](last-checks-on-3f5fb6ea.md), and are not in this repository.

**In 34 runs with 574 faults, 2,000 commits and 4,985 restores, no restore had a wrong byte or mixed two steps. No commit or kept step was lost, and no held snapshot within the fault model.** Snapshots that were only staged were lost in three ways, and a follower went back once.

## The promises

| | Promise | Source | How it was judged |
|---|---|---|---|
| 1 | A committed step restores byte for byte on any split. | The requirements, [promise 1](../../docs/promises.md) | Each call has its own bytes, and each launch its own uneven cuts. Every restored item is compared. |
| 2 | A failed or skipped save never shows, and all ranks hear one outcome. | Promise 1, [the limits](../../docs/limits.md#snapshots) | Each restored call against all its outcomes. |
| 3 | All ranks restore one step: the named one, or at least the latest commit. | The requirements, promise 2 | Against what any client had heard before the first rank asked. |
| 4 | `"held"` gives at least the newest held snapshot, also to a reader. | Promise 2 | The same. |
| 5 | A save blocks only for its copy, and is skipped and never queued. | The requirements, promise 3 | No call may take 5 s, pauses aside. Queues were not judged. |
| 6 | A checkpoint outlasts any one storage node. | The requirements, promise 4 | Nodes were killed under load. From 56b75a4a on, the last restores on servers had one down. |
| 7 | Retention spares the newest commit, the newest sound one and what is being read. | The requirements, promise 4 | Readers run beside `keep_last=1`, and the last listing is checked. |
| 8 | A crash, or the loss of one host or rack, loses no held snapshot, on any footing. | Promise 5 | Each restart against the newest held. Only two lost racks or all hosts excuse it. |
| 9 | SIGTERM to the workers or the agents makes the work safe before they exit. | [Preemption](../../docs/deployment.md#preemption) | Each host is destroyed with its disk as soon as they have exited. |
| 10 | After a kill of all hosts, a restart on their disks gets the newest complete snapshot. | [The hosts' folders](../../docs/deployment.md#the-hosts-folders) | It is owed if the job had paused for 5 s. |
| 11 | A staged snapshot outlasts SIGTERM, and a crash outside the next copy. | [The hosts' disks](../../docs/limits.md#the-hosts-disks) | The ranks call up to 0.6 s apart, so that faults find only some in the call. |
| 12 | A fenced launch commits nothing new, and `close` commits the newest snapshot. | [The promises](../../docs/promises.md) | Old jobs are left alive behind cuts and pauses. |
| 13 | `"sound"` gives the newest commit with no NaN, `ls` marks the others, and their restore warns. | [Divergence](../../docs/divergence.md) | One item on the last rank turns NaN. |
| 14 | What a rewind has passed never becomes the latest again. | [The API](../../docs/api.md#rolling-back) | Every later restore, after 369 rewinds at a start or within a job. |
| 15 | A follower gets each commit in order, or a warning. | [Beside a run](../../docs/beside-a-run.md) | Against the known commits. |
| 16 | A follower of `"held"` gets nothing twice, and no failure takes it back. | The same | Its steps must rise, and it must get news within 35 s. |
| 17 | A kept step stays with its bytes, and makes way as a negative step after a rewind. | [Retention](../../docs/commands.md#retention) | All are looked for at the end, and up to 14 a run are read. |
| 18 | A call whose replicas differ is never staged, held, committed or restored. | [The limits](../../docs/limits.md#comparing-copies) | One bit was flipped in 223 calls. |
| 19 | Faults make no call raise, and the job holds snapshots again. | [The API](../../docs/api.md#what-a-program-may-rely-on-after-a-failure) | Any error or traceback is a flag, and so are 30 s without a snapshot after a fault. |

## The flags

1. **A follower of `"held"` went from step 41 back to 38** on 7ec750e9, which was known. The rule came later, and found it in the old record. No run has shown it since 9359ffd9.
2. **SIGTERM lost staged snapshots** when only some ranks had begun the next copy, which was known too. It happened twice, and cost six steps and one. After ed4402e0, none of the 41 evictions of the next three runs lost one, nor any later eviction.
3. **A crash after the calls had returned lost a staged snapshot,** on 7ec750e9. One rank had skipped step 33 for want of an arena, and the others had overwritten step 32 with it. The job's warning allows that, so the judge now counts it without a flag. The window lasts until the next snapshot is staged, and not only for a copy.
4. **Stopping agents lost a staged snapshot and its successor,** on 62cfcc86. They got SIGTERM when four of six ranks had copied step 58. All six finished, and the restart got step 56. Commit 0c87cc23 is meant for this case. **These runs do not show the cure,** since two aimed runs did not repeat the loss on the old source either.
5. `close` raised for a last snapshot whose replicas differed, as it should. The judge now allows just that.
6. A follower seemed stuck, but had died with its host. The judge now knows that.
7. The four runs that aimed at the fourth flag stopped the agents up to a second before the workers. The workers then started new agents, which the harness destroyed without notice. That explains a wait of a minute and a lost staged snapshot, and the agents' logs show it.

The excuse for a crash was first any later call. Narrowing it to a copy that some rank had not finished found flags 3 and 4. The excuses of flags 3, 5 and 6 were added afterwards, and [a second reader has judged them](twins-renumbering-and-notices-second-read.md).

## The runs

Each had eight hosts in namespaces and a state of 9 MB. Up to five ran at once on four cores, so they say nothing about speed. The bucket was MinIO on loopback, and often slowed so that faults meet commits.

- *Disks* means `SHARDLINE_LOCAL_DIR`, and a budget for each host that gives any of the five footings. *No writes* adds `SHARDLINE_DISK_WRITES=0`.
- *As if large* is a copy of the source with the simulator's lowered limits, so that six ranks use combiners, relays and stored plans. Counters showed that they did.
- *Wide* had the real limits, 18 MB, and 264 or 272 ranks on 33 or 34 hosts. Its combiners sent 1,037 batches for several hosts, and its relays were asked for 2,787 reads.

| Commit | Seed | Store and load | Seconds | Faults | Commits | Held | Staged | Restores | Flag |
|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| 7ec750e9 | 881366360 | Folder: disks | 56 | 3 | 42 | 87 | 1 | 75 |  |
| 7ec750e9 | 187673707 | Servers: memory, as if large | 166 | 14 | 70 | 194 | 0 | 177 |  |
| 7ec750e9 | 436684905 | Bucket: disks | 171 | 14 | 93 | 161 | 0 | 199 |  |
| 7ec750e9 | 42632502 | Folder: no writes | 167 | 15 | 57 | 0 | 267 | 99 | 3 |
| 7ec750e9 | 977425531 | Bucket: memory, as if large, two faults at once | 269 | 26 | 57 | 195 | 0 | 210 |  |
| 7ec750e9 | 345496279 | Servers: disks | 228 | 13 | 62 | 104 | 3 | 187 |  |
| 7ec750e9 | 390170063 | Folder: service agents, racks, as if large, two faults at once | 160 | 14 | 49 | 67 | 4 | 130 | 1 |
| 9dfb519e | 520581260 | Folder: wide | 213 | 9 | 11 | 21 | 1 | 37 |  |
| 9dfb519e | 292791949 | Bucket: no writes | 174 | 15 | 16 | 0 | 349 | 50 |  |
| a1ff01c7 | 853039099 | Bucket: memory, as if large | 268 | 19 | 22 | 221 | 1 | 229 |  |
| a1ff01c7 | 74156718 | Servers: disks, as if large, two faults at once | 267 | 32 | 61 | 112 | 2 | 152 |  |
| a1ff01c7 | 665935753 | Folder: no writes | 146 | 15 | 23 | 1 | 100 | 22 | 2 |
| 9ce13048 | 7826385 | Folder: disks, as if large, two faults at once | 263 | 36 | 190 | 338 | 4 | 525 |  |
| 9ce13048 | 71637372 | Servers: service agents, racks, as if large | 256 | 22 | 70 | 113 | 4 | 181 |  |
| 9ce13048 | 822647893 | Bucket: disks | 251 | 21 | 28 | 158 | 0 | 130 |  |
| 56b75a4a | 724999501 | Folder: disks | 221 | 14 | 137 | 266 | 0 | 379 |  |
| 56b75a4a | 282185081 | Folder: service agents, racks, as if large, two faults at once | 226 | 18 | 56 | 84 | 0 | 164 | 5 |
| 56b75a4a | 73743411 | Folder: memory, as if large, two faults at once | 256 | 24 | 102 | 166 | 0 | 305 |  |
| 56b75a4a | 126218862 | Bucket: memory, as if large, two faults at once | 245 | 24 | 72 | 226 | 2 | 213 |  |
| 56b75a4a | 1009990297 | Bucket: disks | 212 | 7 | 102 | 226 | 0 | 278 |  |
| 56b75a4a | 1021420695 | Bucket: no writes | 204 | 15 | 26 | 10 | 88 | 140 | 2 |
| 56b75a4a | 344296392 | Servers: memory, as if large | 271 | 12 | 66 | 152 | 3 | 197 |  |
| 56b75a4a | 330858303 | Servers: disks | 205 | 14 | 81 | 143 | 1 | 242 |  |
| 62cfcc86 | 370153660 | Folder: no writes | 214 | 21 | 52 | 0 | 128 | 29 |  |
| 62cfcc86 | 430217220 | Bucket: no writes, as if large | 222 | 17 | 15 | 0 | 82 | 73 |  |
| 62cfcc86 | 1012857236 | Servers: no writes | 218 | 18 | 36 | 0 | 128 | 28 | 4 |
| 62cfcc86 | 805967476 | Folder: memory, as if large | 167 | 20 | 129 | 222 | 0 | 162 |  |
| 62cfcc86 | 936191914 | Folder: no writes | 118 | 8 | 26 | 0 | 78 | 13 |  |
| 8448beaf | 267647012 | Folder: disks | 224 | 27 | 156 | 308 | 2 | 173 | 6 |
| 8448beaf | 992288260 | Bucket: memory, as if large | 220 | 18 | 13 | 95 | 0 | 80 |  |
| 8448beaf | 997732402 | Servers: no writes | 210 | 18 | 26 | 0 | 70 | 63 |  |
| 8448beaf | 741479921 | Folder: no writes | 150 | 7 | 12 | 0 | 47 | 11 | 7 |
| 62cfcc86 | 922654877 | Servers: no writes, agents stopped first | 75 | 11 | 21 | 0 | 25 | 15 | 7 |
| 9eb45c4b | 646845770 | Servers: no writes, agents stopped first | 84 | 13 | 21 | 0 | 31 | 17 |  |

One more run on servers (seed 234866000) was stopped before its load began, since the harness gave the nodes no `--domain`. The load and the judge grew between runs, so the early ones had fewer rules.

## The judge can fail

These bugs were planted in 7ec750e9.

| Planted | Caught as |
|---|---|
| A restore flips a bit | Wrong bytes, 3 times |
| Each rank of a reader chooses its own step | Different steps, 8 times |
| A held snapshot has no mirror | A lost held snapshot |
| Retention ignores `keep` | A lost kept step |
| `"sound"` gives the latest step | A NaN, 4 times |
| A follower of `"held"` does not wait | A repeat, 49 times |
| One commit in five is forgotten | **Missed at first,** with 13 restores. With readers that restore more often, an old step 55 times. |
| SIGTERM ends a worker at once | **Missed at first** in a folder, probably since its commit outran the harness. In a slow bucket, a lost held snapshot. |

## Not checked

The adapters, etcd and standbys, archives, branches, FUSE mounts, full or rotten disks, power cuts, wrong clocks, real limits on memory, and states of more than 18 MB.
