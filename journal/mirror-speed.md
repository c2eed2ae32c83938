# How fast a snapshot is held

> **Replaced in part.** Mirrors now [use huge pages](the-pump.md), and in a large job the leader gets [one summary from each group](summaries.md) in place of four messages from each host.

## The problem

A snapshot protects against the loss of a host only once it is mirrored, and the next one comes 20 s later. So a host must
mirror its 19.5 GB in 10 s while it receives another's, or at 70% of the speed of raw TCP if that is slower. At 2,048 writers,
a snapshot may cost the leader 0.3 s of CPU and add 1 s to the mirror's time. Neither had been measured.

    python benchmarks/mirror.py --size 19.5GB --bare
    python benchmarks/snapshot_leader.py

Except in [the last section](#again-on-quiet-machines), all figures here come from a virtual machine of 32 cores that other work kept at a load of 75 to 100. Times on the clock are
therefore several times too long, and vary much. CPU time and the ratio to raw TCP say more. The full size was not run.

## The mirror

The first guess was that the two checksums were the cost. In a profile they took 6% and the kernel's two copies 18%, while
waking threads and switching between them took 15%. Each piece costs two round trips and four hand-overs to a thread, and a piece was 8 MiB.

With `--bare` and 4 GB each way, one run for each row. Raw TCP took 2.4 to 3.5 s, and 2.0 to 2.9 s of CPU for each host.

| Pieces | First mirror, s | Its CPU, s | Later mirrors, s | Their CPU, s |
|---|--:|--:|--:|--:|
| 8 MiB, as it was | 12.3 | 12.3 | 4.7 to 5.1 | 3.7 to 3.8 |
| 32 MiB | 5.3 | 7.6 | 1.9 to 2.3 | 3.2 to 3.4 |
| 64 MiB | 4.3 | 7.5 | 2.1 to 2.3 | 3.1 |
| 64 MiB, taken from the ranks in turn | 4.6 | 7.3 | 2.2 to 2.8 | 3.2 to 3.4 |
| The same, with 16 at once and not 8 | 3.8 | 7.7 | 1.7 to 2.1 | 3.2 |
| 128 MiB, taken from the ranks in turn | 3.3 | 7.5 | 1.4 to 1.5 | 3.1 to 3.4 |

The first mirror of the first row was unusually slow: at 2 GB the same code took 2.2 s of CPU for each GB, and not 3.1.

Pieces are now 128 MiB, in their old order. A piece is sent from its arena and received into another, so its size costs no memory.
Pieces of 2 MiB, which would stay in the processor's cache between the checksum and the copy, took 1.7 times the CPU of 8 MiB.

With that change:

| | First mirror, s | Second, s | Later ones, s | Raw TCP, s | Limit, s |
|---|--:|--:|--:|--:|--:|
| Real agents and workers, 3 GB | 4.2 | 4.7 | 1.0 | 2.6 | 3.7 |
| `--bare`, 12 GB | 34.6 | 11.6 | 8.6 and 14.4 | 12.2 | 17.4 |

### The first mirrors still miss

A real agent takes new memory for a launch's first two mirrors, and reuses it from then on. At 12 GB the first took 41 s of CPU and the later
ones 10 s. The difference is page faults. Nothing that was tried made those cheaper in the benchmark:

| The mirror's memory | CPU to fill 1 GiB for the first time, s | CPU of a first mirror of 2 GB, s |
|---|--:|--:|
| Shared memory, as it is | 1.35 to 1.48 | 4.4 |
| ... with each piece's pages taken in one call | 1.36 to 1.37 | |
| ... after `fallocate` | 1.54 to 1.72 | |
| Private memory | 0.85 to 0.88 | 4.7 |
| ... in huge pages | 1.25 to 1.75 | 5.3 |

Huge pages were the favourite. They may fail here because the hypervisor has to supply each page too, so they are worth another try on real hardware.

The other cure is to take the memory before the first snapshot. That was not built. An agent does not know until then that its job takes snapshots, and a job that only
saves would pay 39 GB for nothing. The trainer never waits for a mirror, so the price is that a launch's first snapshots are held late.

## The leader

The leader was not changed. A snapshot costs it four messages from each host: the host has staged, it is told its partner, it holds a mirror, and it is told
the outcome. In a profile, sockets took more of its time than any of its own functions. Three runs, with 256 hosts played by six processes:

| Seconds | Means | Worst | Limit |
|---|--:|--:|--:|
| CPU for a snapshot, back to back | 0.24 to 0.27 | 0.29 to 0.39 | 0.3 |
| From the last copy until held, beyond a mirror of 10 s | 0.22 to 0.38 | 0.54 | 1 |
| The same, back to back and with no delay in the mirror | 0.63 to 1.15 | 0.75 to 2.41 | 1 |
| Whole CPU in a step of 20 s, with its snapshot | 1.9 to 2.1 | 2.2 | |
| Whole CPU in 20 s without a snapshot | 1.9 to 2.1 | | |
| CPU for a launch's first snapshot, which must be planned | 1.0 to 1.8 | | |

Two of the three runs missed in their worst case. Back to back, the time includes the work of all 256 agents on six crowded cores, and the CPU includes what the leader
spends meanwhile on other things. The surprise is that a snapshot does not show in the CPU of a whole step. That tenth of a core is spent with or without it, while each host calls
twice every 1.5 s to watch for news and to be counted.

## Values that change their size

One changed box on one rank makes the leader plan the whole job again. That snapshot cost it 1.2 s of CPU, and was held after 1.9 s. Plain values were already padded
by up to an eighth, which is enough for one counter. But among 2,048 ranks, some rank's `PerRank` value crosses such a boundary at every step.

The table counts the steps, of 299, in which any of 2,048 ranks changes its box. The sizes were drawn at random and given to each rule.

| The value | As it was | A box never shrinks | ... and gets room when it grows |
|---|--:|--:|--:|
| 4.5 to 5.5 kB | 299 | 14 | 0 |
| 2 to 8 kB | 299 | 90 | 45 |
| 2 to 3 kB, and 20 bytes more at each step | 299 | 299 | 53 |

Never shrinking was the first idea, and does nothing for a value that grows. Now a new box is twice its value, up to 64 KiB more, and a quarter more for large values. It shrinks only when it is
four times the value and 1 MiB besides. The format always allowed zeros after a value. The price is that those zeros are stored, and that a restore with `merge` reads them for every rank.

## Again on quiet machines

The load made the times above doubtful, so both benchmarks were run again on 31f75af. Each command ran once on each of three otherwise idle VMs (AMD EPYC, 8 cores, 32 GiB), in this order, and no run was repeated or left out.
Such VMs can differ in speed by a factor of two. The hypervisor withheld up to 12% of the third one's CPU time in a run, and up to 9% of the others'.

    python benchmarks/snapshot_leader.py
    python benchmarks/mirror.py --size 2.7GB
    python benchmarks/mirror.py --size 10GB --bare

### The leader meets its limits, except when it must plan

A cell with two figures gives the mean and the worst, of ten snapshots back to back or of three steps of 20 s.

| Seconds | Run 1 | Run 2 | Run 3 | Limit |
|---|--:|--:|--:|--:|
| CPU for a snapshot, back to back | 0.14, 0.18 | 0.15, 0.17 | 0.13, 0.16 | 0.3 |
| From the last copy until held, beyond a mirror of 10 s | 0.07, 0.08 | 0.08, 0.08 | 0.09, 0.11 | 1 |
| The same, back to back and with no delay in the mirror | 0.30, 0.48 | 0.32, 0.43 | 0.30, 0.45 | 1 |
| Whole CPU in a step of 20 s, with its snapshot | 1.34, 1.42 | 1.42, 1.59 | 1.59, 1.74 | |
| Whole CPU in 20 s without a snapshot | 1.61 | 1.31 | 1.50 | |
| CPU for a launch's first snapshot | **0.99** | **0.91** | **0.88** | 0.3 |
| ... and the time until it is held | **1.80** | **1.74** | **1.70** | 1 |
| CPU after one rank's layout has changed | **0.75** | **0.73** | **0.65** | 0.3 |
| ... and the time until it is held | 0.89 | 0.88 | 0.76 | 1 |

The earlier misses of ordinary snapshots did not recur, and all three runs passed. The benchmark does not judge the last four rows, and three of them are over the limits.

### The first mirrors miss on a quiet machine too

The real form needs ten times its size in memory and `--bare` three times, so 2.7 GB and 10 GB nearly fill a VM. The full 19.5 GB has still not been run, and neither has a real link between the two hosts.

| Seconds | First mirror | Second | Later ones | Mean of all six | Raw TCP, median | Limit |
|---|--:|--:|--:|--:|--:|--:|
| Real agents and workers, 2.7 GB, run 1 | **7.32** | **4.77** | 0.59 to 0.61 | 2.41 | 0.7 | 1.38 |
| ... run 2 | **6.71** | **3.60** | 0.65 to 0.69 | 2.17 | 0.6 | 1.38 |
| ... run 3 | **7.65** | **4.40** | 0.64 to 0.80 | 2.47 | 1.0 | 1.50 |
| `--bare`, 10 GB, run 1 | **16.43** | 2.12 | 2.16 to 2.35 | 4.60 | 2.2 | 5.13 |
| ... run 2 | **13.76** | 2.43 | 2.11 to 2.30 | 4.16 | 3.1 | 5.13 |
| ... run 3 | **13.89** | 2.78 | 2.19 to 2.63 | 4.36 | 2.7 | 5.13 |

All six runs failed, and only on the mirrors that take new memory. So the load was not the cause of that miss. At 10 GB, the first mirror cost an agent 42 to 51 s of CPU, and a later one 6.3 to 7.7 s.
Later mirrors are about as fast as raw TCP.

Part of the cost seems to be the hypervisor's, since these VMs report their free pages to it. Filling 1 GiB of new shared memory from one thread took 1.4 to 2.1 s of CPU after a pause of 20 s or more.
Just after another GiB had been freed, it took 0.7 to 0.9 s in 13 of 15 tries, and at most 1.6 s. Filling the same pages again took 0.03 to 0.04 s. Real hardware may therefore miss by less, but that was not measured.

In the real form, the raw TCP before the second mirror took 3.2 to 5.1 s, with about nine times its usual CPU. The likely cause is that the workers, which are threads of the same process, were still preparing their next arenas.
The limit uses the median, so that one figure hardly moves it.
