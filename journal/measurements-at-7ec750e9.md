# Measurements at 7ec750e9

This is the page on performance as it stood at that commit, without its first picture. [Today's](../docs/performance.md) has the later figures. `python -m benchmarks.lost_time report --older 7ec750e9` prints these days again.

Every time is the slowest worker's. Every save has new random bytes, every restored byte is checked, and fsync and checksums are on. **Bold figures miss their targets.**
Unless a section says otherwise, the machine is one 32-core AMD EPYC VM with 125 GB and one ext4 disk, whose speed varies by up to a factor of two, and the store has nodes of its own.
No save or restore of 5 TB has been timed. `python -m benchmarks` prints each goal beside its last recorded figure. [The journal](measurements-at-6a8171e8.md) has earlier runs.

## Seconds lost a day

    python -m benchmarks.lost_time --help

A day is a model, since no machine of ours runs either job. Both take a snapshot every 20 s. This table leaves out [the comparison of replicas](#with-replicas).

| Seconds a day | Stalls | Redone | Restores | **Lost** | Target |
|---|--:|--:|--:|--:|--:|
| **2,048 writers, 5 TB, 2 restarts** | | | | | |
| DCP `async_save` every 20 minutes | 48 | 1,274 | 0 | **1,322** | |
| DCP at its best interval, 240 s | 241 | 314 | 0 | **555** | |
| Snapshots and `restore(state)` | 94 | 35 | 8 | **137** | |
| Snapshots and `restore(state, "held")` | 94 | 34 | 6 | **134** | 80 |
| **16,384 writers, 39 TB, 12 restarts** | | | | | |
| DCP every 10 minutes | 96 | 4,833 | 1,190 | **6,119** | |
| DCP at its best interval, 100 s | 577 | 1,797 | 1,190 | **3,565** | |
| Snapshots and `restore(state, "held")` | 94 | 172 | 184 | **450.5** | 450 |

**Both targets are missed.** Snapshots lose 4.1 times fewer seconds than DCP at its best in the first job, where the target is 6, and 7.9 times fewer in the second. The cause is the call, which stops the trainer for 22 ms, where the target is 10.

| Input | Source | First job | Second job |
|---|---|---|---|
| A call stops the trainer | Measured below | 22 ms (19 to 28); DCP 668 ms | The same |
| Work redone, mean (worst) | Measured on scaled jobs | 9 (18) s if the workers die, 16 (28) s if a host is lost | 9 to 13 (20) s |
| Joining and a restore with `"held"`, mean (worst) | Measured on scaled jobs | 0.7 s, and 4 (11) s for a lost host, without the transfer | 4.7 to 5.8 (6.3) s |
| The leader's time for a restart, at the full count | Measured once on 2346c71, by `benchmarks/scale/headroom.py` | 1.2 s | 9.2 s |
| A mirror; a commit; between commits | Assumed | 10; 37; 1,200 s | 0.5; 98; 600 s |
| Failures a day | Assumed | 1.58 of the workers, 0.4 of a host, 0.02 of many hosts | 3 of the workers, 7 of a host, 1 of a rack, 1 regrowth; all hosts once a week |
| The scheduler's delay, which is not counted | Assumed | 60 s | 20 s |
| Going back to a commit, as DCP always does | Arithmetic | Half an interval and one commit are redone | The same, and a read of 98 s, with each byte read once |

The scaled jobs are real processes on 4 and 8 hosts. Their bytes and links are scaled together, and their clock is not. There were 78 failures on e77128cd in three runs.
**The second job assumes that an agent fills a link of 160 Gbit/s.** At the 4.3 GB/s that one has been [measured to take](#against-the-hardware), its day would be about 600 s. [The journal](lost-time.md) tells what else the scaling distorts.

### With replicas

A rank of the first job holds 26 GB of replicas beside its 2.44 GB. `python -m benchmarks.lost_time replicas` measures what they cost, and the report then adds these days. [One run](timing-the-landed-code.md#a-day) gives **116 s** on an accelerator, or **90** with `compare_in_turns`, against targets of 100 and 80, and 237 in the host's memory.

| The state is | Measured | Assumed |
|---|---|---|
| On an accelerator | What the call adds to a step on the host | The device clones and hashes at 4,000 GB/s, which takes 7.7 ms, or 1.6 in turns. |
| In the host's memory | The call below, and the marking of each GB of pages | That grows in proportion, and the step outlasts the copy. |
| ... without `overlap` | The stall for each GB | That grows in proportion. |

### One call

Four ranks on two hosts each train a transformer with AdamW on the CPU, with 2.44 GB in 768 tensors and steps of 2 s. Each figure is the slowest rank's mean in ms, with the range of three runs. Three others, on stolen cores, took 35 to 304 ms and are left out.

| | In the call | Kept from running afterwards | The steps grow by, in all |
|---|--:|--:|--:|
| A mirrored snapshot with `overlap`, on e03e7985 | **15** (14 to 16) | **7** (4 to 12) | 719 (622 to 772) |
| DCP's cheaper stager, with its writing left out | 518 (499 to 543) | 202 (188 to 218) | 668 (643 to 686) |

**The day counts only the first two columns, and so assumes a trainer that computes on an accelerator.** This one probably loses the rest by sharing memory bandwidth with the copy and the mirror.
So a trainer on the CPU should not take a snapshot at every step. No call has been timed on an accelerator. [The journal](a-cheap-watch.md) has the profile.

A call with the 14,400 names of torchtitan's 405B model may take 30 ms beyond the trainer's `state_dict()`. `python -m benchmarks.scale.many_names_call --form torchtitan` gave a mean of **38 ms** (worst 49) in one run of e3d11e79.

Mirrored snapshots need [memory](../docs/deployment.md#memory), and a link that carries a host's part in each step. `mirror=False` with `commit_every=240` needs half the memory and no such link, but writes five times as much. A `save` every 240 s needs one copy, and redoes nearly three times as much as that.

## After a failure

    python -m benchmarks.failures

Sixteen hosts in four racks hold 16 MiB each and take a snapshot every 10 s. They and six nodes have links of 20 Mbit/s, so a mirror takes 7.3 s, and a commit 28 s at the least.
Each failure has its own store, in network namespaces. All workers are killed, and a new launch begins at once, with spares for the hosts that are lost.
A time runs from the failure until the slowest rank has its state. It includes forking the ranks and joining, and leaves out a scheduler's delay and Python's imports.
Each row has five or nine failures, spread over a step. They ran on 9e1c6875, up to 20 side by side. Those with a star ran on d2daf931, and a dagger says that one later run lost as many steps. ‡ marks three failures on bedeb0f4.

| Failure | Worst | Target |
|---|--:|--:|
| *With `"held"`* | | |
| The workers die‡ | 0.8 s | 3 s |
| ... and the nodes' links have a quarter of their speed | 2.7 s | 3 s |
| A host is lost‡ | 7.9 s | 12 s |
| A rack is lost | 9.2 s | 12 s |
| One link is at 5%, and the restart leaves that host out, against losing it | **1.6 times** (14.2 s) | 1.5 times |
| One link is at 10% for 400 s, and then that host is lost\*† | 7 steps | 15 steps |
| The same, for 320 to 400 s\* | 14 steps | 15 steps |
| In a folder with no cap, the workers die | 1.2 s | 3 s |
| In a folder, the coordinator's host is lost | **12.7 s** | 12 s |
| In a folder, a rack is lost, at worst the coordinator's | **21.1 s** | 12 s |
| The workers die, and rows are restored as columns | **15.1 s** | 12 s |
| A rack is lost, and rows are restored as columns | **19.5 s** | 12 s |
| *By default* | | |
| A host is lost | **40.6 s** | 33.7 s |
| A rack is lost | **101 s**; the next was 38.4 s | 33.7 s |
| One link is at 5%, as above | 1.34 times (46.8 s) | 1.5 times |
| etcd or all nodes are down for 120 s, and then the workers die\*† | 0 steps | 2 steps |
| 4 of 16 hosts get SIGTERM with the grace of 1.5 commits, and 12 resume | 1 step; 35 s | 2 steps |
| ... just after a link has turned slow | 1 step; 41 s | 2 steps |
| 64 of 256 hosts get it, with 1 MiB each and no caps\* | 0 steps; 4.3 s | 2 steps |

Steps are those that must be trained again. The target of 33.7 s is 1.2 times the time in which the nodes' links carry the checkpoint with its parity and the packets' headers.
[The journal](failures.md) has every run, the causes of the misses, and what the scaling distorts.

## With little memory

    python -m benchmarks.tenant --megabytes 900 --faster 6

Two hosts under cgroup limits each stage a *share* of 900 MB. These are [one or two runs](timing-the-tenant-and-the-leader.md#the-tenant) of bedeb0f4, with rows side by side.

| | Shardline | DCP's `async_save` | Target |
|---|--:|--:|--:|
| Peak shares, with no disk / with one | **4.01** / 1.05 | 1.9 to 2.2 | 4 / 1.2 |
| With 1.2 free, the stall over `np.copyto` | 0.41 | Killed | 1.25 |
| With 0.4 free, a commit / a restore, over plain transfers | 1.15 / 1.04 | Killed | 1.5 / 2 |
| Steps redone on the same hosts, after SIGTERM / a kill | 0 / 1 | | 1 |
| ... after a crash (`--faster 40 --store folder`) | 1; **one try failed** | | 1 |
| Jobs killed for memory / failed, with 0.2 to 8 free | **2 / 2** of 12 | | 0 |

## Stalls and replicas

    python -m benchmarks.ratios fsdp hsdp
    python -m benchmarks.ratios ddp --ranks 8

Eight ranks share a host, and save to a folder. FSDP and HSDP have 4 GB on 16 ranks, and DDP has 1.9 GB on each of eight. Ratios are of medians within one run of ae43c670, and ranges span [two or three](timing-the-landed-code.md#saves) of 553834c5. [The journal](comparing-in-one-pass.md#the-result) explains the misses.

| | FSDP | HSDP | DDP | Target |
|---|--:|--:|--:|---|
| DCP's stall over a snapshot's | 2.0 | 2.4 | **1.85 to 1.99** | 2 with replicas |
| ... with `compare_in_turns` | | 6.3 | 11.7 | 3 |
| A save's stall over one read of what the rank holds | | 1.12 | 1.20 to **1.35** | 1.3 |
| DCP's stall over the call with `overlap` | **7.0** | **22** | | 16; 25 |
| A host's shared memory for snapshots, over the unique bytes | | | 3.0 | 4 |
| A commit, of plain writes | **0.80** to 0.99 | | **0.30** (twice) | 0.9; 0.7 |

Under DDP, the first snapshot and each save still take a whole copy on each rank. Against DCP's previous run, HSDP's 2.4 would be **1.95**. The first three or four calls with `overlap` take up to five times as long as the later ones, while the state's pages are made huge.

## A resume

    python -m benchmarks.ratios fsdp hsdp many tiny --parts floors,dcp,restores

Twelve ranks resume those states, timed from the constructor: the median (worst) of [three runs](timing-the-landed-code.md#resumes) of adc208bd.

| | FSDP | HSDP | Target |
|---|--:|--:|---|
| From memory, ms | 526 (536) | 1,301 (1,342) | |
| ... over DCP's cached speed | **1.61 (1.55)** | **1.84 (1.76)** | 2.5; 2 |
| Cold, with new agents, ms | 1,627 (1,697) | 2,265 (2,274) | |
| ... over DCP's speed | **1.09 (1.09)** | **1.29 (1.22)** | 1.3; 2 |
| ... without joining, of plain reads | **0.65 (0.64)** | | 0.85 |

Restoring 3,000 small tensors takes **12.9 (13.2)** stalls, against a target of 5. A tiny job takes 0.89 (0.95) of DCP's time.

## Against PyTorch DCP

    python -m benchmarks.peers --saves 2 --restores 1

Sixteen writers save 4 GiB, as the same 300 DTensors a rank. DCP 2.13.0 uses `async_save` with a process, a preallocated cache and plan caching. SeaweedFS keeps two copies, with fsync.
These are seconds: the median of three runs of c791e5b5, and the worst. The column with a star is from an earlier sitting. Restores leave out DCP's process group and [our joining](#a-resume).

| | `dcp.save`, local folder | `async_save`, local folder | `async_save`, SeaweedFS\* | Shardline | Target |
|---|--:|--:|--:|--:|---|
| Stall | 1.50 (1.57) | 0.245 (0.251) | 0.230 (0.231) | 0.104 (0.108) | half of DCP's best |
| Commit | 1.50 (1.57) | 2.83 (3.02) | 6.22 (7.22) | 2.12 (2.33) | 1.5 times faster than SeaweedFS |
| Commit under a busy Python loop | 1.75 (1.91) | 24.1 (24.4) | 26.8 (27.5) | 2.08 (2.22) | |
| Cold restore on 12 | 2.40 (2.42) | the same | 7.69 (7.92) | **2.00 (2.03)** | 1.5 times faster than the folder, and 3 times faster than SeaweedFS |
| Cold restore on 24 | 2.25 (2.33) | the same | 6.45 (7.01) | **2.13 (2.39)** | the same |

**A cold restore from our nodes has 0.98 to 1.21 of DCP's speed from a local folder.** [The journal](fewer-requests.md#what-is-left) says why. A plain `dcp.save` commits sooner, since it writes no parity and no checksums.

## In a folder or a bucket

    python benchmarks/peers.py --store folder --readers 6x2 --saves 2 --restores 2
    python benchmarks/peers.py --store s3 --readers 6x2 --saves 2 --restores 2
    python benchmarks/peers.py --store capped --gib 2 --readers 6x2,24x1 --restores 1

Sixteen ranks on two hosts save 4 GiB, and twelve restore it on another layout. The folder is on ext4, and the S3 server is MinIO on loopback, on the same disk.
The figures are seconds from one run of 932d9cda: the mean of two tries, and the worse. A commit is timed from the call, so ours includes the local copy. The plain clients move each unique byte once, with no checksums.

| | Plain client | DCP | Shardline | Target |
|---|--:|--:|--:|---|
| Folder, commit | 1.65 (1.70); 1.45 with direct I/O | 2.26 (2.61) | 1.50 (1.69) | 90% of plain, and no slower than `dcp.save` |
| Folder, cold restore | 1.00 (1.02) | 1.99 (2.01) | 1.43 (1.46) | |
| S3, commit | 4.04 (5.87) | 4.01 (4.26) | 2.49 (2.71) | 85% of plain, or twice as fast as `s3torchconnector` |
| S3, cold restore | 1.34 (1.50) | 5.67 (6.04) | 2.40 (2.46) | the same |

The plain clients were slow here. [Earlier commits](where-a-restore-waits.md#the-last-runs) had **88%** of plain in a folder, and **82%** and 118% on S3.

With the server's link capped at 4 Gbit/s, DCP reads the replicated weights once for each replica. These are single cold restores of 2 GiB, on e3d11e79 and b385de3.

| Replicas of the weights | DCP | Shardline | Storage read, over the unique bytes: DCP / Shardline | Target |
|---|--:|--:|--:|---|
| 6 | 11.1 | **4.66** | 2.37 / 1.05 | 3 times faster, and 1.1 |
| 24 | 30.6 | 4.87 | 6.87 / 1.10 | the same |

The link alone takes 4.3 s. At [the full count](#full-count-on-one-machine) (`--store folder`, one run of 267a0b8a), a save is 257 objects, a commit takes up to 3.6 s, and a restore on 3,072 ranks 22.4 s.

## Against the hardware

    python -m benchmarks.speed.hardware
    python -m benchmarks.speed.capped --mbit 800
    python -m benchmarks.speed.degraded --mbit 800 --fault paused --fault slow

Sixteen workers with over 300 tensors each save 4 GiB. On capped links, 24 save and 20 restore. Each figure is a ratio that was taken within one run, of 948849a unless its row names another commit. The journal explains [the commit's miss](fewer-requests.md#why-plain-writes-are-faster-than-a-commit) and [the others](cost-of-a-byte.md).

| | Measured | Target |
|---|---|---|
| Stall over a plain copy, without `overlap` | 0.83 to 0.94 | 1.25 |
| A Python loop's time on its core during the upload | 98.5 to 99.5% | 98% |
| Commit, of the capped links' rate | 97% | 90% |
| Commit, of plain writes with fsync: the first / three later ones (21c50d73) | **52% / 70 to 72%** | 90% |
| Cold restore, of the capped links' rate | 93 to 94% | 85% |
| Commit with a node paused / ten times slower, over healthy | 1.09 / 1.14 | 1.5 |
| Restore, likewise | 1.28 / 1.28 | 1.5 |
| One agent feeding 8 workers, of raw loopback | **57 to 59%** (7.1 to 7.4 GB/s) | 70% |
| One node serving from memory, of raw loopback | **61 to 65%** (6.7 to 7.2 GB/s) | 70% |
| Four runs at once, of one run's rate | 101% | 90% |

`python -m benchmarks.speed.data_path --dir /dev/shm --congestion cubic` moves 6 GiB for eight workers over loopback, and `--no-tls` sets `SHARDLINE_TLS=off`. Each row is one run, of d7bcaa42 unless it names another. [The journal](encrypted-by-default.md#the-last-run) explains the misses.

| | GB/s: median (worst) | Ratio | Target |
|---|--:|--:|--:|
| A restore from the host's own memory, over 2346c71's (c791e5b5) | 19.5 (18.3) | **2.8** | 3 |
| From a peer in clear text, of raw TCP ([a trial](encrypted-by-default.md#eight-streams-again)) | 7.9 | 0.64 | 0.6 |
| ... encrypted, of the rate in clear text | 5.3 | **0.67** | 0.8 |
| From nodes, CPU over the least without a cipher: encrypted / in clear text | 3.4 / 3.9 | **4.8 / 3.1** | 2 |
| On a disk, of plain writes and reads: a first commit to nodes / a cold restore (`benchmarks.ratios fsdp --stores nodes`) | 2.0 (1.9) / 2.3 (2.2) | **0.71** ([near 99b0dc52](following-the-waits.md)) / **0.48** | 0.9 / 0.75 |
| A first mirror's time, over a later one's 1.2 s (`benchmarks.speed.mirror --size 6GB --bare`) | | 1.25 | 1.5 |

In a VM that gives its free memory back, a first mirror takes about **four** times a later one.

## Export

With the host's agent running, `shardline export` wrote 4 GB from a folder to the same disk in 3.7 s (one run of `python -m benchmarks.speed.transfer --megabytes 4000 --formats hf` on 21c50d73). That is 73% of the rate at which `dd` copies, where the target is 70%.
[Earlier runs](exports-to-hugging-face.md#the-profile) had **69** to 76%, and **54 to 63%** if the command had to start the agent.

## Broadcast

    python -m benchmarks.speed.broadcast --mbit 800 [--weights-only]
    python -m benchmarks.scale.intake

Eleven hosts with one rank each restore the dense model of 4 GiB, as network namespaces. The process group is gloo's, over the agents' link or over a second one that is eight times as fast.
These are the seconds of three runs, in which the ways took turns.

| | Without [`broadcast`](../docs/pytorch.md#fetching-replicas-once) | With it, on the same link | With it, on the second link |
|---|---|---|---|
| The whole state, at 800 Mbit/s | 12.0 to 12.1 | 12.5 to 13.2 | 7.1 to 7.5 |
| Only the weights, at 800 Mbit/s | 7.7 to 7.8 | 7.6 to 8.0 | 2.7 to 2.8 |
| The whole state, with no caps (`--mbit 0`) | 4.4 | 4.6 to 4.8 | 4.4 to 4.8 |

For 5 TB from 2,048 ranks to 3,072, a host is planned to take in 15.3 GB with `broadcast`, and 213 GB without. The busiest takes 1.20 and 18.3 times its share of the unique bytes.

## Full count on one machine

    python benchmarks/full_count.py --model dense --model fsdp --model moe

2,048 writers on 256 hosts save 2 GiB three times, 4+2 on 6 nodes, and the restores are cold. Ranks are threads, and agents, nodes and the coordinator are processes. The mixture of experts has 102,433 tensors. Each column is one run of 9fd4eda, but the dense model's is of bedeb0f4, apart from rows as columns.

| | dense | fsdp | moe | Limit |
|---|--:|--:|--:|--:|
| Chunks | 611,432 | 795,456 | 509,000 | |
| Files, and requests to nodes, a save | 1,548 | 1,542 | 1,542 | 4,096 |
| Stored over unique bytes | 1.51 | 1.50 | 1.50 | 1.6 |
| Commit: the first / the worst later one (s) | 5.8 / 3.4 | 4.6 / 3.1 | 7.1 / 2.8 | 15 |
| The leader's CPU for those (s) | 0.69 / 0.31 | 1.6 / 0.36 | 4.6 / 0.32 | |
| DCP's coordinator, for each save (s) | | 20.2 | | |
| Restore on 1,536 / on 3,072 (s) | 18.9 / 24.5 | 4.5 / 7.3 | 11.6 / 29.2 | 40 |
| ... on 1,536, with rows as columns (s) | 30.2 | **47.7**; 22.8 on e2f74415 | 18.3 | 40 |
| On 3,072: delivered over unique bytes | 16.2 | 1 | 16.2 | |
| ... out of the nodes over unique bytes | 1 | 1.02 | 1 | 1.1 |
| ... busiest node / busiest agent, over the mean | 1 / 1.26 | 1 / 1.18 | 1.01 / 1.21 | 1.25 / 1.5 |

## On separate machines

![Times at full count, scaling with nodes, and the coordinator's growth](performance.svg)

In [one run](earlier-measurements.md#on-separate-machines) of `shardline bench` on 948849a, 2,048 writers on 32 VMs saved 2 GiB to 6, 12 and 24 nodes, and 3,072 readers restored it. Commits used 84 to 91% of the nodes' links of 25 Mbit/s, and cold restores 88 to 93%. With an agent and a node killed, a restore took 43.9 s for 33.3. `python benchmarks/plot.py` draws the picture.

In three runs of f899b7d, 512 writers saved 25 GiB to 16 nodes at 600 Mbit/s, and 384 readers restored it. Machines of three cores used 95% of the links for a commit and 91% for the restore, and machines of one core **72%** and **65%**.
With 11 hosts' links capped at 400 Mbit/s on one machine, three dense restores of e2f74415 filled 91 to 92% of them, and read the storage 1.02 times (`python -m benchmarks.speed.dense_restore`). The worst [beside three other benchmarks](scheduling-the-links.md#timing-partitions-by-their-load) had **85%** and **1.61**.
In single runs, the others took 1.17 times as long with a host paused and **1.36** with one slow, where the limit is 1.25, and 29 hosts at 100 Mbit/s reached **81%**.
On separate machines that restore filled **80 to 84%** of the links with 11 hosts, and **62 to 65%** with 16 hosts of eight workers, where the target is 90%.

`python -m benchmarks.scale.fleet` runs real agents with real bytes, loses a rack and the leader, and resumes on three quarters of the ranks. Each column is [one run](real-bytes-at-the-full-count.md#the-cures), in the slowest rank's seconds.

| Ranks | 4,096 on one machine | 4,096 on 61 | 16,384 on 157 |
|---|--:|--:|--:|
| A snapshot, until it is held | 1.7 to 2.2 | 0.7 to 1.3 | 1.6 to 2.4 |
| The leader is lost, until the next is held | 11.4 | 10.7 | 9.7 |
| A rack and the leader are lost, until the job has resumed with all 10, 40 or 251 GB right | 29.7 | 38.7 | 70.2 |

## The leader at the real size

`python -m benchmarks.scale` runs the real leader and agents for 16,384 ranks on 4,096 hosts, with 660,000 names and no bytes. Servers had [four runs](timing-the-tenant-and-the-leader.md#the-leader-on-servers) of 67c507f0 and 927fe3d8, in which the VM's host took cores away. `--bucket` had [three](summaries.md#at-the-full-size) of 18f532e5.

| | Servers | Bucket | Limit |
|---|--:|--:|--:|
| The leader's CPU for a snapshot (s) | **0.61 to 1.7** | **0.30 to 0.37** | 0.15 |
| ... for a later commit | **2.3 to 7.8** | **2.2 to 2.6** | 0.5 |
| ... for the first | **10 to 20** | **12 to 20** | 6 |
| ... to join and restore 12,288 ranks, once | **37** | | 6 |
| ... at rest, in cores | **0.07 to 0.13** | **0.03 to 0.04** | 0.02 |
| From the last copy until held (s) | **1.2 to 3.0** | **0.78 to 0.94** | 0.4 |
| The slowest answer to another job (s) | **0.36 to 3.0** | **0.32 to 0.35** | 0.3 |
| The leader's peak memory (GiB) | 1.3 | 1.3 | 4 |
| The leader / an agent dies, until a snapshot is held (s) | 13 to **91** / 3.6 to 7.1 | | 15 |

On ff86a7c0, the first join of 100,000 ranks took 38 s, and **240 and 273 s** on [a slower machine](combiners.md#100000-ranks).

With 500 checkpoints of 5 TB on 512 nodes, a save took 0.86 and 1.03 times as long as in an empty store, where the limit is 1.2 ([two runs](512-nodes-on-one-machine.md#saves-on-the-full-store) of `real_size.py`, with few bytes). It made 25,632 files.
On f899b7d, 384 hosts could read **12.1 s** after that leader's restart, where the limit is 10. With modelled links of 25 Gbit/s, 20 runs' newest checkpoints are whole 104 s after the loss of one of 64 nodes, and 44 s with 512 (`repair.py`).

When 5 TB of rows become columns on 384 hosts, one host makes 3,840 requests, or **14,000** for a dense model, where the limit is 5,000 (`columns.py`).
Assigning owners takes 0.12, 0.26 and 0.51 s for 3,072, 6,144 and 12,288 hosts (`owners.py`, best of three). At 660,000 names, a plan takes 4.1 s (`planning.py`). A worker spends 0.01 s on names and trees, or **1.3 s** on another count of ranks (`trees.py`). These are the worst of three.
By arithmetic from these rates, links of 25 Gbit/s commit 5 TB in 37 s and restore it in 29.
