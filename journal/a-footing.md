# A host's footing

Snapshots took six shares of memory, and were refused with less. Most real jobs have little more than one share free. Now a host keeps as many copies as fit, and uses [its disk](the-local-disk.md) for the rest.

All figures are from `python -m benchmarks.tenant` or the jobs of `tests/integration/save/test_little_memory.py`, under real cgroup limits, on four cores of a busy machine. Each is one run, and the times were shortened with `--faster`.

## Who decides

A worker that decides alone cannot know its host's share or the budget. With 0.4 shares free, one rank of four would take memory that gains nothing, since the stall is the slowest rank's. An agent that is asked for every arena would make `save` wait for another process.
So the agent sends each rank an allowance as it joins, and again once it knows the share. A rank asks only if an arena does not fit that. With plenty of memory none ever does.
The ranks still check as they touch pages, since a service agent may have another limit than the job.

## Two arenas against three

A share had 600 MB. Of 25 snapshots 1.2 s apart, every tenth was committed, which took three steps.

| Arenas | Disk | Held | Skipped | Stall (worst), ms | Peak, shares |
|---|---|---|---|---|---|
| 3 | No | 25 | 0 | 50 (83) | 6.7 |
| 2 | No | 20 | 5 | 49 (66) | 4.1 |
| 2 | Yes | 23 | 2 | 57 (100) | 4.2 |

The stall is the same. The third arena only saves the snapshots that fall into a commit, for two more shares. So the default is three where that leaves half a share, and the third is the first to go.
With one arena and 800 MB, the stall was 70 ms (82), where `np.copyto` took 94, and the peak was 1.07 shares. DCP's `async_save` peaked at 2.6 shares, stalled twice as long as that copy, and was killed with 1.2 and 0.4 free.

With two arenas, a held snapshot and one whose mirror had failed would fill both until the next commit. So the agent yields a snapshot that is only staged, and the worker takes it if nothing else is free and no newer one is in doubt.

## Arenas on the disk

With 0.4 shares free, a commit of 900 MB a host took 1.48 times as long as plain uploads, and a restore 1.16 times plain downloads.

- The worker writes through a mapping, so every kind of copy works as it is. A thread syncs meanwhile, since version 1 of cgroups does not throttle dirty pages.
- The disk now lies between the state and its checksums. So the worker hashes its sources, and the agent compares that after it has taken the checksums. It costs one more read. Bytes from a device have no source on the host, so they pass through 8 MiB of memory. Hashing them from the file just after the copy missed a disk that spoiled them at once.
- **Reading the mapping failed.** Each fault read 8 MB ahead, on 16 threads, and a job that should take seconds made no headway for a minute.
- **Reading into buffers failed too.** The kernel cannot drop those, and jobs were killed with 69 and 92 MiB free. Now the agent reads a section into the page cache, and uses it there.
- Snapshots still got a job killed with 80 MiB free. So under 90 MiB the first save is refused, and under 154 with a bucket, whose upload keeps two more sections.

## The slack

| Tried | What happened |
|---|---|
| A sixteenth and 64 MiB, and a lower footing once the 64 MiB are touched | The agent's buffers for the disk sent a job with 1.2 shares to the disk for good. |
| ... once half of the slack is gone | A rescue's buffers still did. So what the agent itself has taken now counts as free. |
| The same slack, with a disk and a bucket | A worker was killed with 120 MB to spare. The slack now has room for those buffers. |
| A look every 0.25 s | A trainer that took 380 MB/s was killed. The agent now looks as often as the margin needs, up to every 10 ms. |
| Counting mirrors that wait for the disk as room for arenas | A growing trainer was killed while an idle arena could have gone. |
| Lowering the footing only when memory is short | After a spare mirror was freed nothing was short, no new mirror fitted, and all snapshots were only staged. Mirrors that are yet to come now count. |

A trainer that took half of the free memory in two seconds then lived, from 1.6 to 8 shares. The footing never rises again after that, since the trainer's peak may come with every step.
One that takes the whole slack at once is still killed. Only memory that the kernel can drop would cure that, and shared memory has no such kind.

**The README's loop was such a trainer,** as a tester found. Its gradients and Adam's temporaries take about a share, and are free when `snapshot` measures. With a share of 432 MiB and a limit above the plain trainer's peak, 4 of 4 launches were killed with 0.4 shares free, 4 of 4 with 1.2, 1 of 4 with 3, and 0 of 2 with 8. Some restarts died before any snapshot. [The dip](#the-dip) cured that.
With a budget of 150 MiB less than was free, 5 of 6 launches lived. The sixth had 173 MiB free and its arenas on the disk, and was killed a step after its restore.

A disk's room was at first measured once. A restart beside a dead job's parts then found too little, and only staged for the rest of its life. Now each snapshot of a host that lacks a disk has it measured again.

Two agents under one limit both plan with all of it. Each now checks as it takes a mirror's pages, and both step down. That held from 1.3 to 8 shares of 256 MiB. With 1.2 the first arenas left 100 MiB for two agents' buffers, and a process was killed in both runs. With shares of 600 MiB none was.

## The dip

At its first save, and at a `prepare` before that, each rank reads how far it is below its peak (`VmHWM` less `VmRSS`). The footing leaves the ranks' dips free, and so does each rank as it touches pages, taking the others to be like itself.

- It is never read again, since the peak then includes arenas that may have gone, and no later call should pay for a read.
- It counts only if the peak has risen since the join and the restore. Building a model on the host must not cost a footing, nor mapping the memory that a restore reads.
- A restore still makes the first arena. If the whole state is on the host, it touches the pages only with six shares free. Otherwise the first call does, outside `stall_limit`, so that call stalls for longer. Six is the best footing, and no measured bound on a first step.

The tester's loop ran on two ranks, crashed after step 5 and resumed on three. The dip was 215 MiB a rank, and then 188. All sums were right.

| Shares free beyond the plain peak | Killed before | With the bare dip | With a quarter more |
|---|---|---|---|
| 0.4 | 4 of 4 | 0 of 4 | 0 of 3 |
| 1.2 | 4 of 4 | 1 of 7 | 0 of 5 |
| 3 | 1 of 4 | 0 of 2 | 0 of 2 |
| 8 | 0 of 2 | 0 of 2 | 0 of 2 |

**The bare dip failed.** With 1.2 shares one arena just fitted and left 127 MiB, of which a step beside the agent's first write took up to 118. What took the rest in the killed launch is not known. So a dip counts a quarter more, which is a guess. That puts the arenas on the disk with 1.2, and one launch with 1.45 kept its arena and lived.

A trainer can still be killed if its steps stay below an earlier peak, if it saves or calls `prepare` before its first step, or if a child process has the peak. Resetting the peak would cure the first, but the figure is the program's. A peak that comes only once, as from compiling in the first step, is left free for good. An agent that measures in the middle of a step counts the dip twice, which errs towards the disk.

## Saves under DDP

A save stages whole copies, and a snapshot only the rank's part. Saves took each arena in turn, so each stalled for fresh pages and left one more arena at the whole size. A call now prefers an arena that suits the last call of its kind.

## The day

With a blocking stall the tenant's model cannot reach its goal of 1,200 s. Its floor is 1,299, with a plain copy and plain downloads: 252 s of stalls, 264 redone on the same hosts, 487 on other hosts, and 296 of restores. Only an `overlap` that hides the copy gets below it.
