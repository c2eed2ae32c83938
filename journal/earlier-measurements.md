# Measurements until 2346c71

This is the page on performance as it stood at that commit. [Today's](../docs/performance.md) has only the latest figure of each kind.

![Times at full count, scaling with nodes, and the coordinator's growth](performance.svg)

Every time is the slowest worker's. Every save has new random bytes, every restored byte is checked, and fsync and checksums
are on. `python benchmarks/plot.py` draws the picture from `benchmarks/results/`.

The figures are of 948849a, or of 9fd4eda, which differs from it only in the range of ports that a local store takes on some machines. Unless a section says otherwise,
they come from one 32-core AMD EPYC VM with 125 GB and one ext4 disk. It shares its host, and its speed varies by up to a factor of two.

## Seconds lost a day

    python benchmarks/lost_time.py

Real processes train, are killed at random moments and resume on another layout, with every byte checked. They run five times faster than the real job, on links
that are capped so that a step, a mirror, a commit, a restart and the interval keep their ratios of 20, 10, 37, 60 and 1,200 s. Each row has 30 failures, weighted so that
79% take only the workers, 20% a host and 1% many hosts. The cost of a call is measured apart, on 4 ranks with 2.44 GB each, with `overlap` on the CPU.
The day, with its two failures, and the terabytes of a 5 TB state are arithmetic on those measurements.

| | A call (ms) | Stalls (s) | Redone (s) | Waits (s) | **Lost (s)** | Restores, not counted (s) | Memory over the state | TB to disk | TB on the network |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| DCP `async_save` every 20 minutes | 561 | 40 | 1,290 | 0 | **1,330** | 157 | 1 | 541 | 541 |
| DCP at its best interval, 220 s | 561 | 220 | 297 | 0 | **517** | 138 | 1 | 2,951 | 2,951 |
| `save` every 20 minutes | 136 | 10 | 1,290 | 2 | **1,302** | 34 | 1 | 545 | 545 |
| `save` every 4 minutes | 136 | 49 | 241 | 4 | **295** | 33 | 1 | 2,725 | 2,725 |
| `snapshot`, `mirror=False`, `commit_every=240` | 116 | 502 | 86 | 21 | **609** | 23 | 3 | 2,740 | 2,740 |
| `snapshot` with the defaults | 129 | 559 | 36 | 11 | **606** | 23 | 5, and at most 6 | 561 | 22,312 |

**Mirrored snapshots miss both targets.** They lose 2.2 times fewer seconds than DCP every 20 minutes (the target is 8), and 1.2 times as many as DCP at its best (the target is a quarter). They redid at most 0.92 steps
when the workers died, and 1.39 when a host was lost. The table is from one whole run of c235b14.
On c2004cb they lost 80 s, and a call cost 10 ms. Nearly all of the difference is in the call, which now [watches the pages](bugs/overlap-misses-a-write-through-numpy.md) of tensors on the host. The rest is a restart's wait for a lost host.
[The journal](lost-time.md) has the earlier runs, and tells what the scaling distorts.

**Which to choose**

- Take mirrored snapshots if each host can spare six times its share of the state in memory, and its link can carry that share once in every step. They redo the least work and write little to disk. With the state on the CPU, take one only every few steps, since their stalls now outweigh that.
- Set `mirror=False` and `commit_every=240` if memory is short, or if the mirror would compete with training for the network. That needs half the memory, and writes five times as much to disk.
- Call `save` more often only if a host cannot hold three copies of its share. It wears the disks as much as the second choice, and redoes nearly three times the work.

Three figures for the cost of a call miss their limits.

- `python benchmarks/snapshot_cost.py` gives **12.9 ms** (13.2 at worst) on 4421337 for an overlapped snapshot on the slowest of 16 FSDP2 ranks, against a limit of 10 ms. It adds no full garbage collection. [The journal](cost-of-a-call.md) has what was tried.
  Since those measurements, an overlapped call under PyTorch [watches the pages](bugs/overlap-misses-a-write-through-numpy.md) of tensors on the host, which adds about 18 ms to the call for each GB of them, and costs the trainer about 50 ms for each GB in all.
- Of tensors that no module or optimizer owns, each overlapped call clones up to 16 MiB. With such a state a mirrored snapshot cost **50 ms**, which made **254 s** a day. That was before [a change](a-call-with-many-names.md) that took the page faults out of the clone.
- A call with the 14,400 names of torchtitan's 405B model may take 30 ms beyond the trainer's `state_dict()`. On 4421337, `python benchmarks/many_names_call.py` gives means of 21.6 and 23.4 ms for its two PyTorch states, and 42.9 ms for the worst call.
  But inside torchtitan itself, with 126 narrow layers on 2 ranks, three runs of 9d4990e took **33, 33 and 43 ms**.

## How fast a snapshot is held

    python benchmarks/snapshot_leader.py
    python benchmarks/mirror.py --size 2.7GB
    python benchmarks/mirror.py --size 10GB --bare

Each command ran three times, the first on f899b7d and the others on 31f75af, once on each of three otherwise idle AMD EPYC VMs with 8 cores and 32 GiB. Such VMs share their hosts, and their speed can differ by up to a factor of two.
[The journal](mirror-speed.md) has each run, and the earlier figures from an overloaded machine.

| Seconds at 2,048 writers | Mean | Worst | Limit |
|---|--:|--:|--:|
| Leader's CPU for a snapshot | 0.23 | **0.30** | 0.3 |
| From the last copy until held, beyond a mirror of 10 s | 0.12 | 0.16 | 1 |
| ... back to back, with no delay in the mirror | 0.45 | 0.61 | 1 |
| Leader's CPU for a launch's first snapshot | **0.68** | **0.71** | 0.3 |
| ... and the time until that one is held | **2.04** | **2.21** | 1 |
| Leader's CPU after one rank's layout has changed | **0.44** | **0.45** | 0.3 |
| ... and the time until that one is held | 0.68 | 0.73 | 1 |

A snapshot with an unchanged layout meets both limits in the mean, but one run of the three failed, because its worst snapshot just passed the limit on CPU. On other machines of the same kind, 31f75af took 0.14 s in the mean.
A snapshot that the leader must plan misses the limit on CPU, and a launch's first misses both. The benchmark prints those last four rows, but does not fail on them.

A host must mirror 19.5 GB in 10 s while it receives another's, or at 70% of the speed of raw TCP if that is slower. **The full 19.5 GB was not measured**, because it does not fit in these VMs.
The limits below are in proportion to the size. Both hosts share one VM and talk over loopback, so the figures show what the code costs, and not what a real link allows.

| Seconds for a mirror | Mean | Worst | Limit | Raw TCP, each run's median |
|---|--:|--:|--:|--:|
| Real agents and workers, 2.7 GB: the first | **7.23** | **7.65** | 1.38 to 1.50 | 0.6 to 1.0 |
| ... the second | **4.26** | **4.77** | 1.38 to 1.50 | |
| ... the next four | 0.65 | 0.80 | 1.38 to 1.50 | |
| Only the code that sends and receives, 10 GB: the first | **14.69** | **16.43** | 5.13 | 2.2 to 3.1 |
| ... the next five | 2.31 | 2.78 | 5.13 | |

**All six runs miss the limit**, because a launch's first mirrors must take new memory, and need about three to five times as long as allowed. Every later mirror meets the limit, in about half of it.
Scaled from 10 GB to 19.5 GB, a first mirror would take 29 s and a later one 4.5 s. The trainer does not wait for a mirror, but a launch's first snapshots are held late.

## Full count on one machine

    python benchmarks/full_count.py --model dense --model fsdp --model moe

2,048 writers on 256 hosts save 2 GiB three times, 4+2 on 6 nodes, and the restores are cold. Ranks are threads; agents, nodes and
the coordinator are processes. The mixture of experts has 102,433 tensors. One run of 9fd4eda.

| | dense | fsdp | moe | limit |
|---|---|---|---|---|
| Chunks | 611,432 | 795,456 | 509,000 |  |
| Files a save | 1,542 | 1,542 | 1,542 | 4,096 |
| Requests to nodes a save | 1,542 | 1,542 | 1,542 | 10,000 |
| Catalog writes a save | 2 | 2 | 2 | 10 |
| Stored over unique bytes | 1.50 | 1.50 | 1.50 | 1.6 |
| Busiest worker's staged bytes over the mean, at 5 TB | 1.06 | 1.01 | 1.09 | 1.15 |
| Join, 2,048 (s) | 4.87 | 4.59 | 4.38 |  |
| Stall, first save (s) | 0.51 | 0.48 | 1.05 |  |
| Stall, worst later save (s) | 0.46 | 0.46 | 1.11 |  |
| Commit, first save (s) | 4.18 | 4.57 | 7.13 | 15 |
| Commit, worst later save (s) | 2.54 | 3.06 | 2.76 | 15 |
| Coordinator CPU, first save (s) | 1.53 | 1.63 | 4.61 |  |
| Coordinator CPU, worst later save (s) | 0.35 | 0.36 | 0.32 |  |
| On 1,536: join (s) | 3.79 | 4.16 | 3.28 |  |
| On 1,536: restore (s) | 10.71 | 4.45 | 11.57 | 40 |
| On 1,536: delivered over unique bytes | 8.52 | 1 | 8.52 |  |
| On 1,536: out of nodes over unique bytes | 1.02 | 1.02 | 1 | 1.1 |
| On 1,536: busiest node over the mean | 1.01 | 1 | 1.01 | 1.25 |
| On 1,536: busiest agent over the mean | 1.10 | 1.10 | 1.14 | 1.5 |
| On 1,536: ... in bytes served to peers alone | 1.10 | 1.73 | 1.21 | 1.5 |
| On 1,536: an agent's peak memory (MiB) | 125 | 87.55 | 148 |  |
| On 3,072: join (s) | 7.27 | 7.40 | 6.39 |  |
| On 3,072: restore (s) | 26.18 | 7.27 | 29.17 | 40 |
| On 3,072: delivered over unique bytes | 16.20 | 1 | 16.20 |  |
| On 3,072: out of nodes over unique bytes | 1 | 1.02 | 1 | 1.1 |
| On 3,072: busiest node over the mean | 1.04 | 1 | 1.01 | 1.25 |
| On 3,072: busiest agent over the mean | 1.24 | 1.18 | 1.21 | 1.5 |
| On 3,072: ... in bytes served to peers alone | 1.35 | 2.48 | 1.39 | 1.5 |
| On 3,072: an agent's peak memory (MiB) | 105 | 75.54 | 122 |  |
| On 8, weights only: join (s) | 0.50 | 0.31 | 0.34 |  |
| On 8, weights only: restore (s) | 0.86 | 0.83 | 2.61 | 40 |
| On 8, weights only: delivered over unique bytes | 4 | 1 | 4 |  |
| On 8, weights only: out of nodes over unique bytes | 1.03 | 1.03 | 1.03 | 1.1 |
| On 8, weights only: busiest node over the mean | 1.02 | 1 | 1.02 | 1.25 |
| On 8, weights only: busiest agent over the mean | 1 | 1 | 1 | 1.5 |
| On 8, weights only: an agent's peak memory (MiB) | 116 | 126 | 191 |  |
| On 1,536, rows as columns: join (s) | 3.76 | 3.83 | 3.46 |  |
| On 1,536, rows as columns: restore (s) | 30.21 | 47.72 | 18.29 | 40 |
| On 1,536, rows as columns: delivered over unique bytes | 8.52 | 1 | 8.52 |  |
| On 1,536, rows as columns: out of nodes over unique bytes | 1 | 1 | 1 | 1.1 |
| On 1,536, rows as columns: busiest node over the mean | 1.01 | 1 | 1.01 | 1.25 |
| On 1,536, rows as columns: busiest agent over the mean | 1.31 | 1.09 | 1.20 | 1.5 |
| On 1,536, rows as columns: ... in bytes served to peers alone | 1.39 | 1.09 | 1.56 | 1.5 |
| On 1,536, rows as columns: an agent's peak memory (MiB) | 238 | 218 | 236 |  |
| DCP's coordinator CPU (s) |  | 20.17 |  |  |
| ... over ours, first save |  | 12.37 |  | at least 10 |
| ... over ours, worst later save |  | 56.02 |  | at least 30 |
| One DCP rank's reading and planning (s) |  | 2.05 |  |  |
| ... over one of our hosts' |  | 250 |  | at least 20 |

- Three runs of 948849a on a quiet machine of the same kind restored the dense model on 3,072 in 20.0 to 21.0 s, and the experts in 27.1 to 29.8. The busiest agent was at 1.23 at most.
- **A run of 948849a on a starved machine missed limits.** Its host took about a fifth of the CPU time, as sampled just after. The restores on 3,072 took **49**, 10 and **47** s, and on 1,536 the dense model's
  busiest agent was at **1.60**. Every byte was right, and the nodes still sent 1.03 times at most.
- *Busiest agent* counts all bytes in and out. Counting only what it serves to peers, the fully sharded state is **over the limit**: all that is shared there
  is a few blocks at the borders between hosts. So, narrowly, are the experts with rows as columns.
- An agent's memory includes about 50 MiB of Python and NumPy. On 3,072 it delivers 86 MiB, so these sizes do not test the bound;
  `test_an_agent_holds_its_share_and_a_window_whatever_it_delivers` does.
- Stalls here are 2,048 threads taking turns on 32 cores, for a megabyte each. For a stall, see the next section.
- **Rows as columns** (`--readers 1536:transposed`) gives a host up to 1.7 million pieces of a few bytes, so at this size it is all bookkeeping.
  Fully sharded, it takes **48 s**. On 3,072 it has not been run. See [the journal](rows-as-columns.md).

## A state with 14,400 names

    python benchmarks/many_names.py
    shardline bench --model torchtitan

torchtitan's 405B model has 2,900 sharded tensors, and 11,500 tiny entries that are the same on every rank. The first command measures the leader with 2,048 such ranks, with real agents' code
but no workers, and exits with 1 if it misses a limit. The second runs real workers and checks every restored byte. It has not been run with this model at the full count.

| Three runs of 569daf3, at a load of 16 to 28 on 32 cores | Mean | Worst | Limit |
|---|--:|--:|--:|
| Leader's CPU for a first save (s) | 2.55 | 2.97 | 5 |
| ... over the same without the tiny entries | 1.08 | 1.31 | 2 |
| ... what they add at 256 ranks (s) | 0.08 | 0.10 | 1 |
| Leader's peak memory (MiB) | 306 | | 1,536 |

On another machine the benchmark crashed once, and the cause is not known. In one earlier run, planning a restore on 3,072 ranks took 5.5 s of the leader's CPU, and 0.2 s of one host's.

The figures of the fully sharded state in the two sections above are from before the leader joined a host's slices. [The journal](many-names.md) says what that has changed.

## Against the hardware

    python benchmarks/hardware.py
    python benchmarks/capped.py --mbit 800
    python benchmarks/degraded.py --mbit 800 --fault paused --fault slow

16 workers with over 300 tensors each save 4 GiB; on capped links, 24 save and 20 restore. Each figure is a ratio taken in one
run, and ranges are over all saves or runs. [The journal](cost-of-a-byte.md) explains the misses.

| | Measured | Target |
|---|---|---|
| Stall over a plain copy: later saves | 0.83 to 0.94 (0.07 s) | 1.25 |
| ... first after `prepare` / after `restore` | 0.74 / 1.00 | 1.5 |
| ... 4 workers at 2.44 GB each: later / first after `prepare` / after `restore` | 0.63 / 1.42 / 0.78 (0.2 to 0.3 s) | 1.25 / 1.5 / 1.5 |
| With `overlap`, over that copy, before it watched pages | 0.03 to 0.05 (4 ms) | 0.1 |
| A Python loop during the upload: the slowest's time on its core | 98.5 to 99.5% | 98% |
| ... its speed: the mean worker / the slowest | 94 to 101% / **56 to 77%** | 98% |
| Commit, of the capped links' rate | 97% | 90% |
| Commit, of the rate of plain writes with fsync | **69 to 80%** | 80% |
| Cold restore, of the capped links' rate | 93 to 94% | 85% |
| Warm restore with one host in six lost, over that limit | 4.2 to 4.3 | 3 |
| Commit with a node paused / ten times slower, over healthy | 1.09 (uncapped, 1.47) / 1.14 | 1.5 |
| Restore, likewise | 1.28 (uncapped, 1.45) / 1.28 | 1.5 |
| One agent feeding 8 workers, of raw loopback | **57 to 59%** (7.1 to 7.4 GB/s) | 70% |
| One node serving from memory, of raw loopback | **61 to 65%** (6.7 to 7.2 GB/s) | 70% |
| Four runs at once, of one run's rate | 101% | 90% |
| A restore of 1 GiB among those four saves / alone | 1.0 s, of their 3.6 / 0.5 s | not starved |
| Back-to-back commits, each retiring the last | 2.6, 2.4, 2.6, 3.6 s: 55 to 83% of plain writes | |
| Agent's CPU seconds a GB: first save / later saves / restore | 1.6 / 1.0 / 0.5 | |
| Node's, likewise | 1.1 / 0.8 / 0.8 to 1.2 | |

On the starved machine the capped figures held, but for the warm restore (2.9 to 3.3). The loop was on its core for only 94 to 98%, and one overlapped call reached 0.11.

The slowest loop's speed says little on this VM. With no store running at all, one loop's speed changed by a third from one second to the next, and loops differed twofold,
probably as their cores' other halves came and went. Time on the core does not depend on that.

With 32 hosts on loopback capped at 10 Mbit/s (BBR, 64 KiB packets), a save stores 1.5 times its bytes, at 98% of the links
([the journal](slow-links.md)).

### Against the baseline

`shardline bench --size 4GiB --saves 2 --keep-last 1` on an otherwise idle machine, three runs of each, alternately. Median, and range.

| Seconds | [Baseline](baseline.md), 581d618 | 9fd4eda |
|---|---|---|
| Stall, first save | 0.158 (0.139 to 0.168) | 0.112 (0.098 to 0.131) |
| Stall, second save | 0.152 (0.145 to 0.179) | 0.102 (0.083 to 0.111) |
| Commit, first save | 3.36 (3.26 to 4.19) | 2.81 (2.66 to 3.50) |
| Commit, second save | 2.83 (2.54 to 5.99) | 2.50 (2.43 to 2.77) |
| Cold restore on 12 | 6.67 (6.00 to 6.68) | 2.22 (2.01 to 2.71) |
| Cold restore on 24 | 8.13 (7.75 to 11.61) | 3.43 (2.41 to 5.18) |

The commits' ranges overlap, so only the stalls and the restores show a gain.

## Against PyTorch DCP

    python benchmarks/peers.py --gib 4

The same 300 DTensors a rank for all, 16 writers, one run. DCP 2.13.0 uses `async_save` with a process, a preallocated cache and plan caching;
SeaweedFS keeps two copies, with fsync. Medians in seconds, and the worst in brackets.

| | `dcp.save`, local folder | `async_save`, local folder | `async_save`, SeaweedFS | Shardline |
|---|---|---|---|---|
| Stall, later saves | 2.67 (3.08) | 0.216 (0.222) | 0.173 (0.175) | 0.098 (0.098) |
| Commit, later saves | **2.67** (3.08) | 3.90 (4.24) | 8.34 (8.52) | 3.99 (4.08) |
| Commit under a busy Python loop | 2.73 | 32.8 | 37.5 | 3.72 |
| That loop's time off its core | 0 | 0.80 | 3.55 | 0.12 |
| Cold restore on 12 | 2.83 (2.88) | the same files | 7.73 (8.39) | 1.95 (2.16) |
| Cold restore on 24 | 2.82 (2.92) | the same files | 7.20 (7.51) | 2.18 (2.20) |
| Seconds lost a day to saves and restarts | 203 | 87 | 299 | 28 |
| ... with the work that is redone | 1,403 | 1,287 | 1,499 | 1,228 |

| DCP over Shardline | Measured | On two earlier commits | Target |
|---|---|---|---|
| Stall, at DCP's best | **1.78** | 2.9, 2.4 | 2 |
| Cold restore from local files, on 12 | **1.45** | **1.11**, **1.45** | 1.5 |
| ... on 24 | **1.29** | 1.52, 1.76 | 1.5 |
| Commit on SeaweedFS | 2.1 | 2.1, 2.25 | 1.5 |
| Cold restore from SeaweedFS, on 12 / 24 | 4.0 / 3.3 | 3.3 / 3.25, 3.8 / 4.2 | 3 |

Our stall was 0.062 s in the run before this one, on 76b8df6. Four runs each of `shardline bench` on 0ba9a5e and 948849a, alternately, showed no difference in stall, commit or restore.
To be 1.5 times faster than DCP's best restore on 12 would take 1.36 s, and the disk alone needs 1.25 to 1.37 s to read those bytes.

A plain `dcp.save` to a local folder commits sooner than we do: it writes no redundancy and no checksums. The lost seconds assume a save every 20 minutes and two restarts a day, with the
times at this size; redone work is most of them, and only saving more often cuts that. Restores leave out DCP's process group and our joining, which takes 0.9 s with new agents.

## The PyTorch layer

    python benchmarks/pytorch.py --gib 4

16 ranks on 4 hosts, with 300 DTensors each, on the CPU; one run. The ways take turns. Median and range, over 5 saves and 2 restores of each.

| | 4 GiB |
|---|---|
| Stall with Shards (ms) | 72 (67 to 80) |
| ... with DTensors | 79 (70 to 81) |
| ... over Shards; the target is 1.1 | 1.10 |
| ... with DTensors forced through torch's own copy | 105 (92 to 118), or **1.47** times |
| Cold restore onto HSDP, a replica on each host, shared between agents (s) | 2.46 and 2.73 |

The stalls' ranges are wider than the target. DTensors add a fixed 3 to 4 ms, so with a state of only 0.24 GiB the ratio was 1.30.
Torch's copy is what a tensor on an accelerator gets; [the journal](pytorch.md) says why CPU tensors do not.

## TLS

    python benchmarks/peer_rate.py --hosts 1 --workers 8 --warm-peers 4 --gib 6 --dir /dev/shm --tls
    python benchmarks/node_rate.py --tls

The figures are of ca0f01e on a quiet machine of 32 cores. Each is the mean and the worst of eight rounds in four runs.

| GB/s | With TLS | Without | Target |
|---|--:|--:|--:|
| One agent taking from its peers' memory | 3.11, **3.02** | **4.32, 3.99** | 3.1, and 6 without TLS |
| One node taking fragments, with its files in memory | **2.88, 2.76** | 2.65, 2.35 | 3.1 |

The node misses its target with or without TLS. See [the journal](tls-on-threads.md).
`benchmarks/tls.py` compares whole commits and restores, and has not been run since TLS moved to threads.

## Headroom

    python benchmarks/headroom.py --writers 2048 --writers 16384

Metadata only, fully sharded, with a real leader, a standby and etcd. The readers are 1.5 times the writers. All 20 runs, seven of them on the starved machine: median, and range.

| | 2,048 writers | 16,384 writers | Times |
|---|--:|--:|--:|
| Chunks | 614,400 | 4,915,200 | 8.0 |
| Leader's CPU: joining (s) | 0.24 (0.11 to 0.28) | 1.51 (0.74 to 2.13) | 6.4 |
| Leader's CPU: first save (s) | 0.90 (0.57 to 1.89) | 6.66 (5.13 to 11.60) | 7.4 |
| Leader's CPU: later save (s) | 0.25 (0.15 to 0.37) | 2.05 (1.30 to 3.02) | 8.3 |
| Leader's CPU: planning the restore (s) | 0.51 (0.33 to 0.83) | 3.93 (2.13 to 5.77) | 7.7 |
| Leader's CPU: all four (s) | 1.87 (1.16 to 2.94) | 15.29 (9.30 to 20.22) | 8.2 |
| ... with the standby's, which turns hosts away if they call it first | 1.93 (1.21 to 3.12) | 16.29 (10.02 to 21.59) | 8.5 |
| First commit (s) | 1.66 (1.03 to 3.08) | 11.58 (7.73 to 19.20) | 7.0 |
| Later commit (s) | 0.87 (0.45 to 1.19) | 6.74 (3.76 to 9.70) | 7.8 |
| One host's manifest reading and planning (CPU s) | 0.011 (0.007 to 0.023) | 0.012 (0.007 to 0.028) | 1.1 |
| Slowest answer to a standby's heartbeat (s) | 0.06 (0.02 to 0.18) | 0.42 (0.19 to 0.88) | 7.1 |
| ... and to a new client (s) | 0.09 (0.04 to 0.21) | 0.83 (0.42 to 1.71) | 9.6 |

No run had a change of leader, a node thought down or a missed deadline. A standby waits one second for a heartbeat, so the worst run was close.
The leader's cost cannot be told from linear: run by run it grew 6.7 to 8.9 times, 8.0 in the median, and its requests grow 8.0 times ([the journal](leader-at-size.md)).

### The leader's bookkeeping at 5 TB

    python benchmarks/bookkeeping.py

These figures are from before format 2, and are what a checkpoint in format 1 cost then. Here the leader's own code works on made-up listings of 1.5 million fragments on 64 nodes, with no network.

| | Seconds | Longest pause of its event loop |
|---|--:|--:|
| Confirming a save | 0.43 | 0.01 |
| Examining it for repair: healthy / with a node lost | 0.37 / 0.98 | 0.02 |
| Telling 384 hosts where their fragments are | 3.5 | 0.02 |

### Repair at 5 TB

    PYTHONPATH=tests python benchmarks/repair.py --disks 1

One node of a store with 500 checkpoints is lost. The leader's code is the product's, on virtual time, and the nodes are a model with links of 25 Gbit/s and no limit from their disks.
These are the first 150 s. The CPU times are from a heavily loaded machine.

| | 64 nodes | 512 nodes in 64 servers |
|---|--:|--:|
| Fragments of 244 MB a second | 92 | 95 |
| Share of the links that this uses | 92% | 93% |
| Busiest node's reads, over the mean | 1.00 | 1.13 |
| Until the newest checkpoints of all 20 runs are whole | 104 s | 44 s |
| Leader's CPU seconds a second | 0.14 | 1.6 |

The leader's work takes no virtual time. So on 512 nodes it is the leader that would limit a real repair, and not the links.
[The journal](upkeep.md) has more, and what a store costs after two months.

## On separate machines

2,048 writers save a dense model of 2 GiB, and 3,072 readers restore it cold: 32 GiB delivered to 384 agents.
Every byte was checked, and was right in every run. The figures are in `benchmarks/results/machines.json`.
They are of commit 948849a, one run each. Earlier commits and other TCP settings are in [the journal](slow-links.md).

**Hardware.** 57 virtual machines (AMD EPYC, 4 GiB a core): 32 of 4 cores for the workers, 24 of 1 core for the
storage nodes, and one of 4 cores for the coordinator, with SQLite. Each storage node's link is capped at
25 Mbit/s each way, so that storage is the limit even on 24 nodes. The other links are not capped. TCP is as the machines
come: BBR, with packets of up to 60,000 bytes. The cap's queue holds only a few of those, so the storage links lose packets.

```sh
export SHARDLINE_TOKEN=... SHARDLINE_PEER_PORTS=7200-7299   # "off" turns sharing off
STORE=shardline://coordinator:7000

# On the coordinator's machine. Use new folders for each count of nodes.
shardline coordinator --dir /data/store --listen 0.0.0.0:7000 --advertise coordinator:7000 --nodes 24
# On each storage machine, behind its capped link.
shardline node --dir /data/node --listen 0.0.0.0:7100 --advertise $(hostname):7100 --store $STORE
# On each of the workers' machines, with I from 0 to 31.
shardline bench --store $STORE --writers 2048 --readers 3072 --size 2GiB --threads --saves 1 --json \
    --machines 32 --machine $I --rendezvous worker0:7400
```

### Scaling

Throughput is the bytes into or out of the nodes, parity included, over the slowest worker's time. The save is the
launch's first. "Of linear" compares with 6 nodes, and the target is 85%.

| Nodes | Code | Links, MB/s | Commit | Save, MB/s | Of the links | **Of linear** |
|--:|---|--:|--:|--:|--:|--:|
| 6 | 4+2 | 18.75 | 188.6 s | 16.5 | 88% | |
| 12 | 8+2 | 37.5 | 79.2 s | 34.0 | 91% | **103%** |
| 24 | 8+2 | 75 | 42.7 s | 63.1 | 84% | **95%** |

| Nodes | Restore | Out of the nodes, MB/s | Of the links | **Of linear** | Over the unique bytes | Unique bytes, MB/s | Of the links |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 127.5 s | 17.4 | 93% | | 1.03 | 16.8 | 90% |
| 12 | 63.8 s | 34.1 | 91% | **98%** | 1.01 | 33.6 | 90% |
| 24 | 33.3 s | 65.8 | 88% | **95%** | 1.02 | 64.4 | 86% |

The restores are cold: at least the unique bytes left the nodes, and the limit is 1.1 times as many. The save on 6 nodes is a slow baseline,
which flatters "of linear": against the 17.5 MB/s of an earlier commit with CUBIC and small segments, the other two reach 97% and 90%.

**On 6 nodes the save committed with the promised k+1 fragments, but not with all its parity.** Live nodes fell silent for 3 s or more, which [no longer happens](#six-slow-links), and a fragment
that one fails to take has no seventh node to go to. Repair ran beside the restore, and had not caught up 2.5 minutes after the commit. At each run's end:

| Nodes | Times a live node was marked down | Fragments that repair had made | Still lacking | Nodes that the checkpoint could lose |
|--:|--:|--:|--:|--:|
| 6 | **20** | 18, and failed once | **40** | **1** |
| 12 | 1 | 2 | 0 | 2 |
| 24 | 2 | 0 | 0 | 2 |

### Sharing

24 nodes at 200 Mbit/s (600 MB/s in all). The saves committed in 6.8 and 6.5 s. No node was marked down, and repair had nothing to do.

| Sharing | Restore | Out of the nodes | Over the unique bytes | Requests to nodes | Between agents |
|---|--:|--:|--:|--:|--:|
| On | 10.7 s | 2.15 GB | 1.002 | 8,120 | 37.1 GB |
| Off | 81.7 s | 45.5 GB | 21.2 | 406,662 | 0 |

Without sharing the storage links are 93% used. With it they are 33% used, and what remains is the work of the workers' machines.

### Losses in the middle of a restore

24 nodes at 25 Mbit/s. An agent and a storage node were killed together, 13 s into the restore.

| Fault | Restore | Out of the nodes, over the unique bytes |
|---|--:|--:|
| None | 33.3 s | 1.02 |
| An agent and a storage node killed | 43.9 s | at least 1.15 |

A killed node takes its counter with it, so about 0.02 is missing. The figure includes the reads of repair, which had remade 22 of
109 lacking fragments when the run ended. That run's save took 40.2 s, and a live node was marked down twice during it.

### Caveats

- The links are slow on purpose. This shows that work spreads evenly and keeps the links full. It does not show
  what a node can do on a fast link.
- Ranks are threads, and each machine plays 8 hosts in a save and 12 in a restore.
- The agents are cold, but the nodes' page caches were not dropped. At these rates disks are not the limit.
- The network is tunnelled and uses the machines' own cores. Its speed varies between runs, and processors differ
  by up to a factor of 2 between machines.

## Links with short queues

    python benchmarks/slow_links.py
    python benchmarks/dense_restore.py

Each machine is a network namespace whose link is capped both ways, and drops the packets that its short queue has no room for. TCP is BBR, and links carry packets of up to 60,000 bytes.
Each figure is the mean of three runs, with the worst in brackets. Other work kept the load of the machine's 32 cores near 100. Both commands exit with an error on a missed limit.

| | Before windows were limited | Now | Limit |
|---|--:|--:|--:|
| 32 hosts save 768 MiB to 6 nodes at 25 Mbit/s: live nodes marked down | **4.3 (7)** | 0 (0) | 0 |
| ... bytes sent over bytes stored | 1.04 (1.05) | 1.01 (1.01) | 1.1 |
| ... bytes stored over unique bytes | **1.72 (1.77)** | 1.47 (1.49) | 1.6 |
| ... commit, where the links need 64 s | 96 (105) s | 67 (68) s | |
| 11 hosts at 400 Mbit/s restore a dense model of 4 GiB: bytes delivered, as a share of their links | **63% (61%)** | 83% (83%) | 75% |
| ... bytes taken in over bytes delivered | 1.17 (1.18) | 1.09 (1.09) | |

A save that stores less than 1.5 times its bytes has left a few spare fragments to repair. Two harder settings miss a limit. With `--hosts 64 --mib 512 --queue "pfifo limit 4"` no node is marked down,
but a save stores **1.64 (1.94)** times its bytes. With `--hosts 12 --workers-per-host 8 --mib 2048` a worker's pieces are smaller than a block, so a host takes in 1.74 times what it wants, and
delivers **46% (45%)** of its link. [The journal](short-queues.md) has the cause and the options that were tried.

## A quarter of the full count on separate machines

These figures are of f899b7d. Each is the mean of three runs, with the worst in brackets, and each run has a new store. Every restored byte was checked and right, and no live node was marked down in any run.
The machines are AMD EPYC VMs with 4 GiB a core. Their network is tunnelled, with BBR and packets of up to 60,000 bytes, and both the tunnel and a link's cap use the machine's own cores.
Speeds vary between runs, and processors differ by up to a factor of two. The servers are started [as above](#on-separate-machines). The full count has not been run this way on this commit.

### Storage links of 600 Mbit/s

512 writers save 25 GiB three times to 16 storage machines, and 384 readers restore it cold. The links need 28.0 s for a save with its parity, and 22.4 s for a restore.
The workers have 48 machines of three cores, or 64 machines of one.

    shardline bench --store $STORE --model fsdp --writers 512 --readers 384 --size 25GiB --saves 3 --keep-last 1 \
        --threads --machines 48 --machine $I --rendezvous worker0:7400

| As a share of the storage links | Three cores a machine | One core | One core, without the limits on packets and windows (one run) | Target |
|---|--:|--:|--:|--:|
| First commit | 95% (95%) | **70% (70%)** | 85% | 85% |
| Later commits | 95% (92%) | **72% (67%)** | 92% | 85% |
| Cold restore | 91% (90%) | **65% (64%)** | 88% | 80% |
| A storage machine's CPU seconds for each GB that it moves | 19 (20) | 17 (18) | 9.5 | |

**The [limits on packets and windows](short-queues.md) nearly double the CPU that a storage machine spends here, and a machine of one core then misses both targets.**
Its packets are a seventh of the size that this network allows, and 17 CPU seconds a GB fill one core at about 60 MB/s. Ethernet carries no larger packets, so the limit on their size costs nothing there.

### A dense restore on links of 400 Mbit/s

The same command with `--model dense --saves 1`, on the machines of three cores. The hosts' links are capped and the nodes' are not. Each of 48 hosts delivers 2.6 GB to its eight workers, for which its link needs 52 s.

| | Measured | Target |
|---|--:|--:|
| Restore (s) | 113 (115) | |
| Bytes delivered, as a share of the hosts' links | **46% (46%)** | 75% |
| Bytes taken in over bytes delivered | 1.40 (1.40) | |
| Out of the nodes, over the unique bytes | **1.57 (1.57)** | 1.1 |

**This misses both limits,** although the [smaller run in namespaces](#links-with-short-queues) reaches 83%. In each restore, hosts gave up on a live peer about 2,500 times because it seemed silent, and its blocks were then read from storage again.
That explains the extra reads, but little of the time: the links were only 68% full, waste included. [The journal](short-queues.md#on-separate-machines) has two trials.

### Six slow links

This is the full count, as in [the first row of the table on scaling](#scaling): 2,048 writers on 32 machines of one core save 2 GiB to 6 nodes at 25 Mbit/s, and 1,536 readers restore it.

| | Measured | Limit |
|---|--:|--:|
| Live nodes marked down | 0 (0) | 0 |
| Bytes that the hosts sent for the save, with headers and lost packets, over the bytes stored | 1.09 (1.09) | 1.1 |
| ... bytes that reached the nodes | 1.02 (1.02) | 1.1 |
| Commit, where the links need 172 s (s) | 175 (177) | |
| Cold restore, where they need 115 s (s) | 144 (157) | |
| Out of the nodes, over the unique bytes | 1.05 (1.08) | 1.1 |

The saves stored 1.45 to 1.49 times their bytes, so each left some spare fragments to repair. In one run, 14 were still lacking after the restore.

### Uncapped links

This is the workload of the storage links of 600 Mbit/s, on machines of one core with no cap. The storage machines' cores are the limit.

| Seconds | Measured | Without the limits on packets and windows (two runs) | Over healthy | Limit |
|---|--:|--:|--:|--:|
| First commit | 24.6 (26.7) | 19.1 (19.3) | | |
| Later commits | 20.0 (22.5) | 18.1 (19.2) | | |
| Cold restore | 16.0 (16.4) | 14.1 (14.6) | | |
| Later commits with one node capped at 200 Mbit/s | 19.9 (22.9) | | 1.00 (1.11) | 1.15 |
| ... with one cut off from 8 of 64 hosts | 19.2 (20.5) | | 0.96 (0.99) | 1.15 |

- The ratios compare each run's mean with the mean of the healthy runs. **They are weak evidence, because the machines drifted.** Healthy later commits took 21.4 s in the two runs before the faults, and 17.2 s in the run after them.
  Over that last run alone, the ratios would be 1.16 and 1.11. Doing without one node in 16 costs 1.07 by itself.
- The two runs without the limits alternated with the first two healthy runs, so the same drift blurs that comparison.
- The first save, which finds the bad node, took 27.4 (33.4) s with the slow one and 22.1 (22.5) s with the one that was cut off.
- On another set of such machines, 0cfbf30 took 12.9 s for a first commit, 11.8 s for later ones and 9.6 s for the restore. That was 65%, 71% and 57% of what `benchmarks/raw_tcp.py` moved there, and missed the targets of 75%, 85% and 75%.
  Raw TCP was not measured again, so these runs cannot tell slower code from slower machines. [The journal](placement.md#the-tail-which-we-did-not-cure) says where the time went then.

## Rows as columns at 5 TB

    python benchmarks/columns.py --readers 1536 --readers 3072
    python benchmarks/peer_rate.py --hosts 4 --workers 2 --gib 4 --dir /dev/shm

The first runs the real planning, without payloads, for the fully sharded model from 2,048 writers. Both were run on a machine with a load of 60 or more.

| | On 192 hosts | On 384 | Limit |
|---|--:|--:|--:|
| One host's requests | 3,840 | 3,840 | 5,000 |
| Its planning, with its eight workers' (CPU s) | 1.5 | 1.6 | 2 |
| Its peak memory meanwhile (MiB) | 198 | 203 | 512 |
| The leader's planning (CPU s) | 0.6 | 0.9 |  |

The dense model is **over the limits**, with 14,000 requests and 2.1 s, since a host there wants 197 GB. An agent that takes bytes from peers while it serves as many
delivered at most 2.7 GB/s on that machine, **short of 3.7**, for 0.7 to 1.0 CPU seconds a GB. See [the journal](lots.md).

## At the real size

    python benchmarks/real_size.py --disks 1 --runs 1 --processes 4
    python benchmarks/real_size.py --disks 8 --runs 20 --processes 4

2,048 writers on 256 hosts save, and 3,072 readers on 384 hosts plan a restore, on 64 servers that keep 500 checkpoints, in one run or in 20. The leader, the nodes and the agents' code are the product's,
and talk over TCP. The counts of chunks, segments, files and write requests are those of 5 TB. This is what is not real:

- Bytes are scaled down 32,768 times, and a segment is one section in place of 59. The manifest is not scaled, so it takes about 7 segments in place of one.
- The 500 checkpoints are copies of one real save. Their folders and catalog records exist. Their 12.8 million files are made up when a node lists or reads them.
- A process runs up to 126 nodes, which do not scrub, or up to 96 hosts, which have no workers. The store lies in memory, and the catalog is SQLite.
- A node's restart is measured apart, on a freshly mounted ext4 image with 200,000 or 25,000 sparse files. The machine's disk is no spinning one.

Each command ran on f899b7d, once on each of three otherwise idle VMs with 8 cores and 32 GiB. **Eight cores are fewer than the limits assume.** The leader shares them with all nodes and hosts, and the load ended between 8 and 13.
Each figure is the mean, with the worst in brackets. **On 512 nodes only two runs finished.** In the third a save failed, because live nodes were marked down while the store held 500 checkpoints.

| | 64 nodes, one run of 500 | 512 nodes, 20 runs | Limit |
|---|--:|--:|--:|
| Files a save | 25,624 (25,625) | 25,886 (26,151) | 30,000 |
| Write requests a save | 25,620 (25,620) | 25,645 (25,670) | 60,000 |
| Restart of the leader, until 384 hosts have joined and can read (s) | 8.0 (9.5) | **12.1 (13.1)** | 10 |
| ... until it serves (s) | 1.7 (2.2) | 3.5 (3.9) |  |
| ... until `ls` has counted every checkpoint (s) | 12 (15) | 55 (61) |  |
| Restart of a node until it serves, with a cold cache (s) | 1.7 (2.0) | 1.7 (1.8) | 10 |
| ... until it has listed every checkpoint (s) | 6.1 (6.8) | 2.2 (2.5) |  |
| Leader's peak memory (MiB) | 1,013 (1,014) | 716 (733) | 2,048 |
| Idle leader's share of a core | 0.25 (0.38) | 0.50 (0.50) |  |
| Slowest `ls`: idle (s) | 0.48 (0.52) | 0.02 (0.02) | 1 |
| ... during a restore, fully sharded or dense (s) | 0.25 (0.37) | **1.21 (1.98)** | 1 |
| ... after the leader's restart (s) | 0.65 (0.70) | **3.10 (3.60)** | 1 |
| ... after a server's loss (s) | 0.63 (0.74) | 0.82 (0.87) | 1 |
| Slowest `status`, in any of those cases (s) | 0.12 (0.13) | **1.10 (1.87)** | 1 |
| A save over an empty store's: its time | 1.16 (**1.24**) | **1.70 (2.05)** | 1.2 |
| ... the leader's CPU time | **1.32 (1.39)** | **2.13 (2.59)** | 1.2 |
| A restore's planning over an empty store's: its time | 1.16 (**1.34**) | **1.21 (1.35)** | 1.2 |
| ... the leader's CPU time | **1.43 (1.78)** | **1.22 (1.35)** | 1.2 |
| A dense restore's planning (s) | 3.7 (4.1) | 5.3 (7.0) |  |
| Leader's CPU to tell 384 hosts where all data is, during a repair (s) | **3.2 (3.5)** | **8.2 (8.4)** | 3 |
| Live nodes marked down | 0 (0) | **7 and 616** | 0 |

Bold figures miss their limits, and every run missed at least one. The leader's CPU during a repair includes what it spends on the repair meanwhile.
The nodes that the failed save named as down were all in one process, so the benchmark's crowding is a likely cause, but that was not confirmed.
Each host here asks for the holders of all 2,560 segments, as it does when rows become columns. That is 0.5 MB.
The command also prints the rows of `columns.py` and `repair.py`. [The journal](where-fragments-are.md) has the design.

No save or restore of 5 TB has been timed. On links of 25 Gbit/s, at the shares of their rate that were measured above, arithmetic gives 37 s for the commit and 29 s for the restore.

## Format 2 against format 1 on one machine

    shardline bench --size 4GiB --saves 3 --keep-last 1

Four runs of each commit, alternately, on an idle machine of 32 cores. Median, and range.

| | 3641bd7 | 0cfbf30 |
|---|---|---|
| Files a save | 780 | 126 |
| Commit, as the mean of a run's three, s | 2.44 (2.32 to 2.52) | 2.32 (2.10 to 2.53) |
| Stall, over all twelve saves, s | 0.101 (0.083 to 0.132) | 0.114 (0.090 to 0.133) |
| Cold restore on 12 workers, s | 1.99 (1.88 to 2.08) | 2.08 (2.03 to 2.35) |
| Cold restore on 24 workers, s | 2.30 (2.23 to 2.63) | 2.55 (2.49 to 2.69) |

Restores are 5 to 11% slower, and the cause has not been looked for. A host's real share of 19.5 GB is [110 files](streamed-segments.md#measured).

## Saves before and after snapshots were added

    shardline bench --size 4GiB --saves 3 --keep-last 1

Each commit ran three times, alternately and with no warm-up, on an idle machine of 32 cores. The table gives the mean in seconds, and then the range from the best to the worst.

| | 02823e0 | c2004cb | Change of the mean |
|---|---|---|--:|
| Stall, over all nine saves | 0.110 (0.089 to 0.125) | 0.103 (0.095 to 0.113) | -6% |
| Commit, first save | 2.69 (2.59 to 2.75) | 2.52 (2.42 to 2.69) | -6% |
| Commit, over the six later saves | 2.16 (1.95 to 2.25) | 2.22 (2.13 to 2.36) | +3% |
| Cold restore on 12 workers | 2.30 (2.22 to 2.44) | 2.41 (2.36 to 2.45) | +5% |
| Cold restore on 24 workers | 2.94 (2.82 to 3.10) | 3.09 (2.99 to 3.23) | +5% |

The ranges overlap in every row, so these runs show neither a gain nor a loss for certain. But both restores are 5% slower in the mean, and c2004cb had the slower restore in four of the
six pairs. Three runs cannot rule out a real loss of that size, and we have not looked for a cause.

A later comparison ran ca0f01e against the same baseline, four times each.

| | 02823e0 | ca0f01e | Change of the mean |
|---|---|---|--:|
| Stall, over all twelve saves | 0.114 (0.092 to 0.142) | 0.109 (0.093 to 0.131) | -4% |
| Commit, first save | 2.46 (2.19 to 2.77) | 2.40 (2.21 to 2.73) | -2% |
| Commit, over the eight later saves | 2.04 (1.69 to 2.32) | 2.11 (1.81 to 2.38) | +4% |
| Cold restore on 12 workers | 2.16 (1.98 to 2.40) | 2.32 (2.20 to 2.39) | +7% |
| Cold restore on 24 workers | 2.66 (2.34 to 3.01) | 2.87 (2.64 to 3.05) | +8% |

Both comparisons show slower cold restores, so **the loss is probably real.** Its cause is not known.

## Three versions of `shardline bench`

`shardline bench` saves 1 GiB from 16 ranks. Three versions took turns three times:

| Median (worst) | Stall (ms) | Commit (s) | Cold restore on 12 (s) | On 24 (s) |
|---|--:|--:|--:|--:|
| 581d618 | 41 (43) | 0.69 (0.72) | 2.99 (3.07) | 5.14 (5.66) |
| 2346c71 | 31 (33) | 0.67 (0.68) | 1.29 (1.39) | 1.50 (1.54) |
| c791e5b5 | 35 (41) | 0.63 (0.64) | 1.25 (1.30) | 1.43 (1.47) |
