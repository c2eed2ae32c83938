# A running job's parts on the hosts' disks

## The problem

A tenant has a share of 335 GB on each host, 1.2 shares of free memory, and 12 TB of local disk. A held snapshot took six shares, so all its snapshots were refused.
The disk has the room, but it wears. A part and a mirror every 120 s are 482 TB a day, or 40 times the drive. Drives are rated for one to three.

## The design

**A copy on the disk lives as long as the leader keeps its snapshot.** No host removes one by its own judgement. So rewinds, fences and rescues needed no new rule, and only whole snapshots are written, which are never reported as failed or skipped.

**The leader chooses which snapshots are written,** one at a time, from flags that come with each part. One spent budget stops all hosts, since a step that lacks one part is useless.
It keeps the newest that is complete on the disks until a later one is complete or committed. "Held up to n" therefore frees only memory. With plenty of memory, a held snapshot replaces the last long before any disk has it, and hosts that dropped their files by that mark would leave no complete step.

**An arena goes back before its snapshot ends.** The agent *yields* it once the bytes are on the disk. It also yields that of a snapshot which is only staged, if the rank has no other. The rank then overwrites it without asking, since a snapshot waits for no other process.

**A commit must not lose that race.** So a timer commits only a snapshot that is on the disks or has no outcome yet, and the leader withholds the outcome until the commit is open. A `flush` tries the newest at once, since the job may be idle, and after one failure takes the next.

## What writing buys

`python -m benchmarks.tenant --rows writes --megabytes 600 --faster 20 --store folder` runs two pods under real limits, with a local folder and no commit. All is killed without notice, late in the step after the fifth snapshot.
Each line is one run on four cores of an overloaded machine, so the stalls show only that no case stands out. Memory and writes are in shares.

| Free | Writing | Outcome | Stall (s) | Memory | Written a step | Steps redone | ... with a host lost |
|--:|---|---|--:|--:|--:|--:|--:|
| 1.2 | Always, with a mirror | held | 0.10, 0.08 | 1.06 | 2 | 0 | 0 |
| 1.2 | Always, with none | staged | 0.08, 0.09 | 1.03 | 1 | 0 | all 5 |
| 1.2 | Only on notice | staged | 0.09 | 1.01 | 0 | all 5 | not run |
| 8 | Always, with a mirror | held | 0.06, 0.05 | 5.1 | 2 | 0 | 0 |
| 8 | Always, with none | staged | 0.06, 0.06 | 3.1 | 1 | 0 | all 5 |
| 8 | Only on notice | held | 0.07 | 5.0 | 0 | all 5 | not run |

All of these remain: they are `mirror=False`, and `SHARDLINE_DISK_WRITES` at `inf` or 0. The tenant's day follows by arithmetic, with a commit of 374 s every 20 minutes:

| Drive writes a day | A snapshot is written every | ... with no mirror | A kill without notice redoes (s) |
|--:|--:|--:|--:|
| 0 | never | never | 974 |
| **1** | 80 minutes | 40 minutes | 875 |
| 3 | 27 minutes | 13 minutes | 675 |
| 40 | 2 minutes | 2 minutes | 116 |

**The default is one drive write a day, with a mirror.** The tenant's restarts all come with notice, and an ending job writes whatever the budget says, so more would buy it nothing. The disk may be the system's own, since the temporary folder is the default. A host with 20 GB of state on that drive still writes every five minutes.
The mirror halves how often a snapshot is written, and is all that survives a lost host. Without it nothing would be `held`.

**Once its first day's worth is spent, that default does little for the tenant.** Its commits are mostly newer than its disks. They also go from the only arena, so three snapshots in ten are skipped. That costs about 144 s a day in redone work, and saves 108 s of stalls.
Reserving the budget for commits was not built. It would cover half of them.

A day's worth may be spent at once, so that a short job is never held back. What is owed is kept in a file, or a job that restarts twice a day would get three budgets.

## The disk's speed

`python -m benchmarks.speed.host_disk` moves 1,280 MiB. These are medians of five on the same busy machine, in GB/s, each beside plain direct transfers by eight threads.

| | Write | Read |
|---|--:|--:|
| Four lanes of small pages; reads through the page cache | 0.54 of 1.08 | 1.22 of 1.83 |
| Huge pages; direct reads | 1.17 of 1.46 | 1.92 of 2.05 |
| **Eight lanes** | **1.30 of 1.49** | **1.99 of 2.12** |

A write still copies each piece, since a part's runs are not aligned. Where a file system has no direct writes, each piece is synced, which bounds the dirty pages. No drive of 12 GB/s was at hand.
A reader with another layout wants a few blocks of each section, and no cache absorbs the rest any more. So only those are read. That was not timed.

## What failed

- **Each thread kept a buffer.** With 1.2 shares free, the agent then took 0.15 shares besides the arena. The host took that for a trainer that had grown, and fell to arenas on the disk, with stalls of 1.3 to 6.8 s. Buffers now belong to one write and follow the free memory, which leaves 0.06.
- **The last written snapshot was freed one round after its successor was held.** A rank that had waited for the outcome could find no arena.
- **An agent that had replaced another waited for the next snapshot to settle its footing.** A rank with one arena never took one.
- **A `flush` of a running job failed** when the job overwrote the snapshot that it wanted.
- **A follower of `"held"` went back to the last commit** when the job overwrote what it was reading, and the later snapshot failed. The pin now says that its answer is behind, and the follower yields nothing for it. It still reads those bytes.
- **A call that queued at a slow disk counted as hung.** Now it takes 20 s in which no call ends. Until that call returns, all others fail at once.

An upload may still be reading an arena whose part has moved, and nothing tells the agent when a tier lets go of a section. So the agent watches a weak reference, and yields the arena only once that is dead or the upload is over.

Half of the simulator's seeds with snapshots have hosts with one or two arenas, and half of those spend their budgets at random. A third of the history checker's stores have a small memory budget.
