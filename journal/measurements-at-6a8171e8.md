# Measurements at 6a8171e8

This is the page on performance as it stood at that commit. [Today's](../docs/performance.md) has only the latest figure of each kind.

Every time is the slowest worker's. Every save has new random bytes, every restored byte is checked, and fsync and checksums are on. **Bold figures miss their targets.**
Unless a section says otherwise, the machine is one 32-core AMD EPYC VM with 125 GB and one ext4 disk, whose speed varies by up to a factor of two, and the store has nodes of its own.
No save or restore of 5 TB has been timed. `python -m benchmarks` prints each goal beside its last recorded figure. [The journal](earlier-measurements.md) has the earlier runs, and further detail.

## Seconds lost a day

![Seconds lost a day with DCP, with saves and with snapshots](../docs/lost-time.svg)

    python -m benchmarks.lost_time --help

A day is a model, since no machine of ours runs either job. Both take a snapshot every 20 s.

| Seconds a day | Stalls | Redone | Restores | **Lost** | Target |
|---|--:|--:|--:|--:|--:|
| **2,048 writers, 5 TB, 2 restarts** | | | | | |
| DCP `async_save` every 20 minutes | 48 | 1,274 | 0 | **1,322** | |
| DCP at its best interval, 240 s | 241 | 314 | 0 | **555** | |
| Snapshots on 2346c71 | 482 | 36 | 6 | **524** | |
| Snapshots and `restore(state)` | 94 | 35 | 8 | **137** | |
| Snapshots and `restore(state, "held")` | 94 | 34 | 6 | **134** | 80 |
| **16,384 writers, 39 TB, 12 restarts** | | | | | |
| DCP every 10 minutes | 96 | 4,833 | 1,190 | **6,119** | |
| DCP at its best interval, 100 s | 577 | 1,797 | 1,190 | **3,565** | |
| Snapshots and `restore(state, "held")` | 94 | 172 | 184 | **450.5** | 450 |

**Both targets are missed.** Snapshots lose 4.1 times fewer seconds than DCP at its best in the first job, where the target is 6, and 7.9 times fewer in the second. The cause is the call, which stops the trainer for 22 ms, where the target is 10.

| Input | Source | First job | Second job |
|---|---|---|---|
| A call stops the trainer | Measured on the host, as below | 22 ms (19 to 28); DCP 668 ms | The same |
| Work redone, mean (worst) | Measured on scaled jobs | 9 (18) s if the workers die, 16 (28) s if a host is lost | 9 to 13 (20) s |
| Joining and a restore with `"held"`, mean (worst) | Measured on scaled jobs | 0.7 s, and 4 (11) s for a lost host, without the transfer | 4.7 to 5.8 (6.3) s |
| The leader's time for a restart, at the full count | Measured once on 2346c71, by `benchmarks/scale/headroom.py` | 1.2 s | 9.2 s |
| A mirror; a commit; between commits | Assumed | 10; 37; 1,200 s | 0.5; 98; 600 s |
| Failures a day | Assumed | 1.58 of the workers, 0.4 of a host, 0.02 of many hosts | 3 of the workers, 7 of a host, 1 of a rack, 1 regrowth; all hosts once a week |
| The scheduler's delay, which is not counted | Assumed | 60 s | 20 s |
| Going back to a commit, as DCP always does | Arithmetic | Half an interval and one commit are redone | The same, and a read of 98 s, with each byte read once |

The scaled jobs are real processes on 4 and 8 hosts, which are killed and then check every byte. Their bytes and links are scaled together, and their clock is not. There were 78 failures on e77128cd in three runs, and 24 on 2346c71 beside them.
**The second job assumes that an agent fills a link of 160 Gbit/s.** At the 4.3 GB/s that one has been [measured to take](#against-the-hardware), its day would be about 600 s. [The journal](lost-time.md) tells what else the scaling distorts.

### One call

Four ranks on two hosts each train a transformer with AdamW on the CPU, with 2.44 GB in 768 tensors and steps of 2 s. Each figure is the slowest rank's mean in ms, with the range of three runs.

| | In the call | Kept from running afterwards | The steps grow by, in all |
|---|--:|--:|--:|
| A mirrored snapshot with `overlap`, on e03e7985 | **15** (14 to 16) | **7** (4 to 12) | 719 (622 to 772) |
| The same on ff50ab08, while the VM's host took its cores away; not in the day | 19 (14 to 28) | 110 (20 to 276) | 431 (250 to 617) |
| The same on 2346c71 | 36 (35 to 38) | 75 (70 to 80) | 869 (811 to 939) |
| DCP's cheaper stager, with its writing left out | 518 (499 to 543) | 202 (188 to 218) | 668 (643 to 686) |

**The day counts only the first two columns, and so assumes a trainer that computes on an accelerator.** This one is bound by the bandwidth of the host's memory, and probably loses the rest because the copy and the mirror use that too.
So a trainer on the CPU should not take a snapshot at every step. No call has been timed on an accelerator. [The journal](a-cheap-watch.md) has the profile, and compares a `fork` and a parallel copy.

A call with the 14,400 names of torchtitan's 405B model may take 30 ms beyond the trainer's `state_dict()`. `python -m benchmarks.scale.many_names_call --form torchtitan` gave a mean of **38 ms** (worst 49) in one run of e3d11e79, and 63 to 72 ms on 2346c71.

**Which to choose**

- Take mirrored snapshots if each host can spare six times its share of the state in memory, and its link can carry that share once in every step. They redo the least work and write little to disk.
- Set `mirror=False` and `commit_every=240` if memory is short, or if the mirror would compete with training for the network. That needs half the memory, and writes five times as much to disk.
- Call `save` more often only if a host cannot hold three copies of its share. It wears the disks as much as the second choice, and redoes nearly three times the work.

## After a failure

    python -m benchmarks.failures

Sixteen hosts in four racks hold 16 MiB each and take a snapshot every 10 s. They and six nodes have links of 20 Mbit/s, so a mirror takes 7.3 s, and a commit 28 s at the least.
Each failure has a store of its own, in network namespaces. All workers are killed, and a new launch begins at once, with spares for the hosts that are lost, and checks every byte.
A time runs from the failure until the slowest rank has its state. It includes forking the ranks and joining, and leaves out a scheduler's delay and Python's imports.
Each row has five or nine failures, spread over a step. They ran on 9e1c6875, up to 20 side by side. Those with a star ran on d2daf931, and a dagger says that one later run lost as many steps.

| Failure | Restore | Best | Worst | Target |
|---|---|--:|--:|--:|
| The workers die | `"held"` | 0.7 s | 1.2 s | 3 s |
| ... and the nodes' links have a quarter of their speed | `"held"` | 0.9 s | 2.7 s | 3 s |
| A host is lost | `"held"` | 7.9 s | 8.9 s | 12 s |
| A rack is lost | `"held"` | 8.2 s | 9.2 s | 12 s |
| A host is lost | by default | 34.9 s | **40.6 s** | 33.7 s |
| A rack is lost | by default | 33.8 s | **101 s**; the next was 38.4 s | 33.7 s |
| One link is at 5%, and the restart leaves that host out, against losing it | `"held"` | 1.2 times | **1.6 times** (14.2 s) | 1.5 times |
| The same | by default | 0.95 times | 1.34 times (46.8 s) | 1.5 times |
| One link is at 10% for 400 s, and then that host is lost\*† | `"held"` | 7 steps | 7 steps | 15 steps |
| The same, for 320 to 400 s\* | `"held"` | 8 steps | 14 steps | 15 steps |
| etcd or all nodes are down for 120 s, and then the workers die\*† | by default | 0 steps | 0 steps | 2 steps |
| 4 of 16 hosts get SIGTERM with the grace of 1.5 commits, and 12 resume | by default | 0 steps | 1 step; 35 s | 2 steps |
| ... just after a link has turned slow | by default | 0 steps | 1 step; 41 s | 2 steps |
| 64 of 256 hosts get it, with 1 MiB each and no caps\* | by default | 0 steps | 0 steps; 4.3 s | 2 steps |
| In a folder with no cap, the workers die | `"held"` | 0.5 s | 1.2 s | 3 s |
| In a folder, the coordinator's host is lost | `"held"` | 10.8 s | **12.7 s** | 12 s |
| In a folder, a rack is lost, at worst the coordinator's | `"held"` | 7.7 s | **21.1 s** | 12 s |
| The workers die, and rows are restored as columns | `"held"` | 10.1 s | **15.1 s** | 12 s |
| A rack is lost, and rows are restored as columns | `"held"` | 14.8 s | **19.5 s** | 12 s |

Steps are those that must be trained again. The target of 33.7 s is 1.2 times the time in which the nodes' links carry the checkpoint with its parity and the packets' headers.
[The journal](failures.md) has every run, the causes of the misses, and what the scaling distorts.

## Against PyTorch DCP

    python -m benchmarks.peers --saves 2 --restores 1

Sixteen writers save 4 GiB, as the same 300 DTensors a rank. DCP 2.13.0 uses `async_save` with a process, a preallocated cache and plan caching. SeaweedFS keeps two copies, with fsync.
These are seconds: the median of three runs of e3d11e79, and the worst. The release 2346c71 took turns with those runs. Restores leave out DCP's process group and our joining, which takes 0.7 s with new agents.

| | `dcp.save`, local folder | `async_save`, local folder | `async_save`, SeaweedFS | 2346c71 | Shardline | Target |
|---|--:|--:|--:|--:|--:|---|
| Stall | 1.49 (1.50) | 0.234 (0.248) | 0.230 (0.231) | 0.098 (0.106) | 0.099 (**0.103**) | half of DCP's best |
| Commit | 1.49 (1.50) | 2.58 (2.72) | 6.22 (7.22) | 2.44 (3.42) | 1.98 (2.04) | 1.5 times faster than SeaweedFS |
| Commit under a busy Python loop | 1.64 (1.72) | 23.3 (24.3) | 26.8 (27.5) | 2.48 (2.80) | 2.22 (2.27) | |
| Cold restore on 12 | 2.01 (2.09) | the same files | 7.69 (7.92) | 2.21 (2.28) | **2.06 (2.61)** | 1.5 times faster than the folder, and 3 times faster than SeaweedFS |
| Cold restore on 24 | 2.15 (2.39) | the same files | 6.45 (7.01) | 2.19 (2.55) | **2.07 (2.40)** | the same |

**A cold restore from our nodes is no faster than DCP's from a local folder.** It has 0.72 to 1.25 of that speed, and [the journal](where-a-restore-waits.md) has its timeline.
A plain `dcp.save` commits sooner than our nodes do, since it writes no parity and no checksums.

`shardline bench` saves 1 GiB from 16 ranks. Three versions took turns three times, and these are again the median and the worst.

| | Stall (ms) | Commit (s) | Cold restore on 12 (s) | On 24 (s) |
|---|--:|--:|--:|--:|
| 581d618 | 42 (43) | 0.85 (1.11) | 3.80 (3.96) | 7.14 (8.50) |
| 2346c71 | 36 (40) | 0.79 (0.83) | 1.62 (1.74) | 1.79 (1.89) |
| 932d9cda | 41 (43) | 0.77 (0.80) | 1.69 (1.71) | 1.59 (1.75) |

## In a folder or a bucket

    python benchmarks/peers.py --store folder --readers 6x2 --saves 2 --restores 2
    python benchmarks/peers.py --store s3 --readers 6x2 --saves 2 --restores 2
    python benchmarks/peers.py --store capped --gib 2 --readers 6x2,24x1 --restores 1

Sixteen ranks on two hosts save 4 GiB, and twelve restore it on another layout. The folder is on ext4, and the S3 server is MinIO on loopback, on the same disk. GCS, Azure, AWS, Lustre and NFS are untested.
The figures are seconds from one run of 932d9cda: the mean of two tries, and the worse. A commit is timed from the call, so ours includes the local copy. The plain clients move each unique byte once, with no checksums.

| | Plain client | DCP | Shardline | Target |
|---|--:|--:|--:|---|
| Folder, commit | 1.65 (1.70); 1.45 with direct I/O | 2.26 (2.61) | 1.50 (1.69) | 90% of plain, and no slower than `dcp.save` |
| Folder, cold restore | 1.00 (1.02) | 1.99 (2.01) | 1.43 (1.46) | |
| S3, commit | 4.04 (5.87) | 4.01 (4.26) | 2.49 (2.71) | 85% of plain, or twice as fast as `s3torchconnector` |
| S3, cold restore | 1.34 (1.50) | 5.67 (6.04) | 2.40 (2.46) | the same |

The plain clients wrote slowly in this run. [Earlier commits](where-a-restore-waits.md#the-last-runs) had **88%** of plain in a folder, and **82%** and 118% on S3.

With the server's link capped at 4 Gbit/s, DCP reads the replicated weights once for each replica. These are single cold restores of 2 GiB, on e3d11e79 and b385de3.

| Replicas of the weights | DCP | Shardline | Storage read, over the unique bytes: DCP / Shardline | Target |
|---|--:|--:|--:|---|
| 6 | 11.1 | **4.66** | 2.37 / 1.05 | 3 times faster, and 1.1 |
| 24 | 30.6 | 4.87 | 6.87 / 1.10 | the same |

The link alone takes 4.3 s. At [the full count](#full-count-on-one-machine) (`--model dense --store folder`, or `s3`), a save is 257 objects, and every restored byte is right:

| | Folder, two runs | S3, one run |
|---|--:|--:|
| Commit by 2,048: the first / the worst later one (s) | 3.5 to 3.8 / 1.3 to 1.5 | 2.8 / 1.7 |
| Restore on 1,536 / on 3,072 (s) | 12 to 13 / 37 | 12 / 30 |
| Storage read over the unique bytes, likewise | 1.02 / **1.12 to 1.13** | 1.02 / 1.04 |

A third restore on 3,072 from a folder, on 5c7a16d, took 39.9 s and read **1.19** times the unique bytes.

A new script has its first commit in an empty folder 0.93 s after its start, and 1.1 s in the worst of five runs, where the target is 2 s (`python -m benchmarks.speed.first_commit`).

## Against the hardware

    python -m benchmarks.speed.hardware
    python -m benchmarks.speed.capped --mbit 800
    python -m benchmarks.speed.degraded --mbit 800 --fault paused --fault slow

Sixteen workers with over 300 tensors each save 4 GiB. On capped links, 24 save and 20 restore. Each figure is a ratio that was taken within one run, of 948849a unless its row names another commit. The journal explains the misses of [the commit](where-a-restore-waits.md#a-commit) and [the others](cost-of-a-byte.md).

| | Measured | Target |
|---|---|---|
| Stall over a plain copy, without `overlap` | 0.83 to 0.94 | 1.25 |
| A Python loop's time on its core during the upload | 98.5 to 99.5% | 98% |
| Commit, of the capped links' rate | 97% | 90% |
| Commit, of the rate of plain writes with fsync (d0e33309, [three of four saves](disks-at-their-speed.md#against-the-release) in two runs) | **67 to 69%** | 90% |
| Cold restore, of the capped links' rate | 93 to 94% | 85% |
| Commit with a node paused / ten times slower, over healthy | 1.09 / 1.14 | 1.5 |
| Restore, likewise | 1.28 / 1.28 | 1.5 |
| One agent feeding 8 workers, of raw loopback | **57 to 59%** (7.1 to 7.4 GB/s) | 70% |
| One node serving from memory, of raw loopback | **61 to 65%** (6.7 to 7.2 GB/s) | 70% |
| Four runs at once, of one run's rate | 101% | 90% |
| An agent's CPU seconds a GB: save / restore | 1.0 / 0.5 | |
| A node's, likewise | 0.8 / 0.8 to 1.2 | |

`python -m benchmarks.speed.data_path --dir /dev/shm` restores 8 GiB to eight workers over loopback. These figures are of 99923ca5, and [the journal](the-pump.md) discusses the misses.

| A restore | Runs | GB/s: median (worst) | Ratio | Target |
|---|--:|--:|--:|--:|
| From the host's own memory, over 2346c71's | 3 | 19.8 (17.1) | **2.8** | 3 |
| From a peer, of raw TCP with CUBIC | 3 | 5.4 (5.1) | **0.34** | 0.6 |
| ... with BBR | 1 | 5.0 | **0.60** | 0.8 |
| ... with BBR and TLS, of the rate without TLS | 1 | 3.4 | **0.68** | 0.7 |

A mirror of 6 GB takes 1.2 s over loopback, and a launch's first takes 1.5 s (one run of `python -m benchmarks.speed.mirror --size 6GB --bare`). The first takes about four times a later one in a VM that gives its free memory back.

## Export

`shardline export` wrote 4 GB of safetensors from a folder to the same disk, three times each way, on an idle machine with 32 cores. The times include the start of the command.

| | Seconds | Of the rate at which `dd` copies | Target |
|---|---|---|---|
| It starts the host's agent | 3.7 to 3.9 | 54 to 63% | 70% |
| The agent runs already | 3.0 to 3.3 | 69 to 76% | 70% |

Starting takes 0.4 to 1.1 s of that, and the bytes then move at 83 to 88%. These runs had [timers around their stages](exports-to-hugging-face.md#the-profile). `python -m benchmarks.speed.transfer --megabytes 4000 --formats safetensors` exports the same model.

## Broadcast

    python -m benchmarks.speed.broadcast --mbit 800 [--weights-only]
    python -m benchmarks.scale.intake

Eleven hosts with one rank each restore the dense model of 4 GiB, as network namespaces on 32 quiet cores. The process group is gloo's, over the agents' link or over a second one that is eight times as fast.
These are the seconds of three runs, in which the ways took turns and every byte was checked.

| | Without [`broadcast`](../docs/pytorch.md#fetching-replicas-once) | With it, on the same link | With it, on the second link |
|---|---|---|---|
| The whole state, at 800 Mbit/s | 12.0 to 12.1 | 12.5 to 13.2 | **7.1 to 7.5** |
| Only the weights, at 800 Mbit/s | 7.7 to 7.8 | 7.6 to 8.0 | **2.7 to 2.8** |
| The whole state, with no caps (`--mbit 0`) | 4.4 | 4.6 to 4.8 | 4.4 to 4.8 |

For 5 TB from 2,048 ranks to 3,072, the planners give a host 15.3 GB to take in with `broadcast`, and 213 GB without. That is **1.18** times its share of the unique bytes, against 16.3. The busiest host has 1.20 and 18.3 times. No bytes were moved for these.

## Full count on one machine

    python benchmarks/full_count.py --model dense --model fsdp --model moe

2,048 writers on 256 hosts save 2 GiB three times, 4+2 on 6 nodes, and the restores are cold. Ranks are threads, and agents, nodes and the coordinator are processes. The mixture of experts has 102,433 tensors. This is one run of 9fd4eda.

| | dense | fsdp | moe | Limit |
|---|--:|--:|--:|--:|
| Chunks | 611,432 | 795,456 | 509,000 | |
| Files, and requests to nodes, a save | 1,542 | 1,542 | 1,542 | 4,096 |
| Stored over unique bytes | 1.50 | 1.50 | 1.50 | 1.6 |
| Commit: the first / the worst later one (s) | 4.2 / 2.5 | 4.6 / 3.1 | 7.1 / 2.8 | 15 |
| The leader's CPU for those (s) | 1.5 / 0.35 | 1.6 / 0.36 | 4.6 / 0.32 | |
| DCP's coordinator, for each save (s) | | 20.2 | | |
| Restore on 1,536 / on 3,072 (s) | 10.7 / 26.2 | 4.5 / 7.3 | 11.6 / 29.2 | 40 |
| ... on 1,536, with rows as columns (s) | 30.2 | **47.7** | 18.3 | 40 |
| On 3,072: delivered over unique bytes | 16.2 | 1 | 16.2 | |
| ... out of the nodes over unique bytes | 1 | 1.02 | 1 | 1.1 |
| ... busiest node / busiest agent, over the mean | 1.04 / 1.24 | 1 / 1.18 | 1.01 / 1.21 | 1.25 / 1.5 |

In one run of 932d9cda with the dense model, on a VM whose host was busy, the restores took 18.5 and **46.8** s, and read the storage 1.02 and **1.13** times.
In three alternating runs, the restore on 3,072 took 32.8 to 35.5 s on 2a5d0ee2 and read **1.05 to 1.10** times. On 2346c71 it took 29.6, 30.1 and 37.3 s, and read each byte once.

## On separate machines

```sh
export SHARDLINE_TOKEN=... SHARDLINE_PEER_PORTS=7200-7299
STORE=shardline://coordinator:7000

# On the coordinator's machine.
shardline coordinator --dir /data/store --listen 0.0.0.0:7000 --advertise coordinator:7000 --nodes 24
# On each storage machine, behind its capped link.
shardline node --dir /data/node --listen 0.0.0.0:7100 --advertise $(hostname):7100 --store $STORE
# On each of the workers' machines, with I from 0 to 31.
shardline bench --store $STORE --writers 2048 --readers 3072 --size 2GiB --threads --saves 1 --json \
    --machines 32 --machine $I --rendezvous worker0:7400
```

![Times at full count, scaling with nodes, and the coordinator's growth](performance.svg)

The workers have 32 VMs of 4 cores, and each node has one of 1 core, whose link is capped at 25 Mbit/s. So this shows that work spreads evenly and keeps the links full, and not what a node can do on a fast link.
The figures are from one run of 948849a. `python benchmarks/plot.py` draws the picture from `benchmarks/results/`.

| Nodes | Code | Commit (s) | Of the links | Cold restore (s) | Of the links | Read over unique bytes |
|--:|---|--:|--:|--:|--:|--:|
| 6 | 4+2 | 188.6 | 88% | 127.5 | 93% | 1.03 |
| 12 | 8+2 | 79.2 | 91% | 63.8 | 91% | 1.01 |
| 24 | 8+2 | 42.7 | 84% | 33.3 | 88% | 1.02 |
| 24, with an agent and a node killed in the restore | 8+2 | | | 43.9 | | 1.15 |

With links of 200 Mbit/s that restore takes 10.7 s. If the hosts do not share blocks it takes 81.7 s, and reads the storage 21 times over.

In three runs of f899b7d, 512 writers saved 25 GiB to 16 nodes at 600 Mbit/s, and 384 readers restored it. Machines of three cores used 95% of the links for a commit and 91% for the restore, and machines of one core **72%** and **65%**.
With 11 hosts' links capped at 400 Mbit/s on one machine, a dense restore delivered 88 to 91% of the mean host's link and of the neediest's in four runs, and read the storage 1.02 to 1.03 times (`python -m benchmarks.speed.dense_restore`). With 29 hosts at 100 Mbit/s it delivered **75 to 76%** in two runs, where 90% is the target.
That model now has one layer, so that its pieces are larger than a block, as at the real size. The earlier 46% had smaller pieces and 48 hosts, and is not comparable. [The journal](scheduling-the-links.md) has the runs.
On separate machines that restore filled **80 to 84%** of the links with 11 hosts, and **62 to 65%** with 16 hosts of eight workers, where the target is 90%.

`python -m benchmarks.scale.fleet` runs real agents with real bytes, loses a rack and the leader, and resumes on three quarters of the ranks. Each column is [one run](real-bytes-at-the-full-count.md#the-cures), in the slowest rank's seconds.

| Ranks | 4,096 on one machine | 4,096 on 61 | 16,384 on 157 |
|---|--:|--:|--:|
| A snapshot, until it is held | 1.7 to 2.2 | 0.7 to 1.3 | 1.6 to 2.4 |
| The leader is lost, until the next is held | 11.4 | 10.7 | 9.7 |
| A rack and the leader are lost, until the job has resumed with all 10, 40 or 251 GB right | 29.7 | 38.7 | 70.2 |

## The leader at the real size

These benchmarks run the real leader and the agents' code with the counts of a large job, and with few bytes or none.
`python -m benchmarks.scale --rest-seconds 3` has 16,384 ranks on 4,096 hosts and 660,000 names. This is one run of dad630b on 32 cores, which all hosts share. [The journal](combiners.md#what-is-left) has two more, and the cause of each miss.

| | Measured | Limit |
|---|--:|--:|
| The leader's CPU for a snapshot / a combiner's (s) | **0.77 to 0.90** / 0.08 | 0.25 |
| From the last copy until held (s) | 0.88 to **1.11** | 1 |
| The leader's CPU for a later commit / for the first (s) | **1.2 to 1.4** / **29** | 1 / 10 |
| ... to join a restart and plan its restore, on 12,288 / 24,576 ranks (s) | **41** / **46** | 3 |
| One host's CPU for that restore (s) | 0.83 / 0.42 | 1 |
| The slowest heartbeat / answer to another job (s) | **0.65** / **5.2** | 0.3 / 0.5 |
| The leader's peak memory (GiB) | 2.0 | 4 |
| The leader / an agent dies, until a snapshot is held (s) | 7.4 / 3.5 | 15 |

100,000 ranks with 30 names have committed, held a snapshot and restored in one run, for 11, 4.3 and 13 s of the leader's CPU. Their first join took 38 s there, and **240 and 273 s** in [two runs on a slower machine](combiners.md#100000-ranks), which were then cut short.

Each row below gives the mean of at least three runs.

| Benchmark | | Measured | Limit |
|---|---|--:|--:|
| `columns.py`, 5 TB with rows as columns on 384 hosts | One host's requests: fully sharded / dense | 3,840 / **14,000** | 5,000 |
| `real_size.py`, 500 checkpoints of 5 TB on 64 / 512 nodes (f899b7d, 8 cores) | Files a save | 25,624 / 25,886 | 30,000 |
| | From the leader's restart until 384 hosts can read (s) | 8.0 / **12.1** | 10 |
| | A save's time, over an empty store's | 1.16 / **1.70** | 1.2 |
| | The leader's peak memory (MiB) | 1,013 / 716 | 2,048 |
| `repair.py`, with modelled nodes at 25 Gbit/s | Until 20 runs' newest checkpoints are whole after a node's loss, on 64 / 512 nodes (s) | 104 / 44 | |

On 512 nodes, one of three runs of `real_size.py` failed a save, since live nodes that [shared a process](512-nodes-on-one-machine.md) were marked down. The leader would also limit a real repair there, and not the links.
Assigning owners takes 0.12, 0.26 and 0.51 s for 3,072, 6,144 and 12,288 hosts (`owners.py`, best of three). At 660,000 names, an adapter's worker spends 0.65 s on names and trees, or **4.4 s** on another count of ranks (`trees.py`, one run).
On links of 25 Gbit/s, at the shares of their rate that are measured above, arithmetic gives 37 s to commit 5 TB and 29 s to restore it.
