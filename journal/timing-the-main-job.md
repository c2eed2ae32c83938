# Timing the main job

These are all the runs behind [the page on performance](../docs/performance.md), but for [the headline's](one-command-for-the-headline.md). Each sitting had a fresh VM with 32 EPYC cores and nothing else of ours on it. Its host took under 1% of the CPU away unless a section says so. Every restored byte was checked. Commas part the saves or restores of one run, and semicolons part the runs.

## Against the first version

[The baseline](baseline.md) and 7ec750e9 took turns with `shardline bench --size 4GiB`.

| Seconds | 581d618 | 7ec750e9 |
|---|---|---|
| The writers join | 0.66; 0.53; 0.54 | 0.32; 0.37; 0.31 |
| Stall | 0.167, 0.140, 0.180; 0.128, 0.164, 0.146; 0.149, 0.139, 0.135 | 0.140, 0.152, 0.122; 0.140, 0.115, 0.139; 0.118, 0.118, 0.119 |
| The first commit | 3.36; 3.05; 3.40 | 2.46; 2.76; 2.67 |
| The second | 11.3; 9.4; 10.3 | 2.5; 10.0; 9.8 |
| The third | 15.4; 2.8; 2.5 | 2.3; **13.2; 13.5** |
| A cold restore on 12 | 7.26; 6.49; 6.27 | 2.21; 2.24; 2.52 |
| ... on 24 | 8.78; 8.43; 7.70 | 2.92; 3.02; 2.97 |
| ... its requests to nodes | 31,812 | 1,940 |
| ... the agents' and nodes' CPU | 55; 53; 49 | 29; 30; 29 |

Restores are 2.8 to 2.9 times as fast, and the first commit 1.26 times. **Later commits show no gain, and the median third one is five times slower.** Both versions have later commits of about 2.5 s and others of 9 to 15, with the same CPU. That is [the disk](#why-later-commits-are-slow), so these two rows do not compare the versions.

## Against 09a6c82a

They took turns with `shardline bench --size 4GiB --saves 2 --keep-last 1`, in two sittings.

| Seconds | 09a6c82a | 7ec750e9 | 09a6c82a | 30659131 |
|---|---|---|---|---|
| The writers join | 0.84; 0.69; 0.78 | 0.39; 0.35; 0.31 | 0.88; 0.70; 0.65 | 0.38; 0.30; 0.32 |
| The first stall | 0.156; 0.146; 0.121 | 0.109; 0.127; 0.122 | 0.155; 0.166; 0.155 | 0.124; 0.123; 0.122 |
| The second | 0.150; 0.151; 0.189 | 0.133; 0.121; 0.129 | 0.137; 0.130; 0.143 | 0.119; 0.116; 0.127 |
| The first commit | 2.42; 2.28; 2.08 | 2.12; 2.21; 2.04 | 2.43; 2.15; 2.12 | 2.22; 2.18; 2.06 |
| The second | 3.8; 11.0; 9.7 | 9.7; 10.1; 9.0 | 10.4; 10.7; 9.9 | 12.4; 10.6; 10.0 |
| ... the agents' CPU | 8.5; 7.8; 7.4 | 11.2; 10.9; 10.3 | 7.7; 7.3; 7.1 | 11.3; 11.0; 10.9 |
| ... the nodes' | 8.2; 8.1; 7.6 | 10.1; 9.7; 9.3 | 7.7; 7.5; 7.4 | 10.2; 9.7; 9.7 |
| 12 readers join | 0.72; 0.70; 0.66 | 0.40; 0.30; 0.29 | 0.77; 0.90; 0.67 | 0.30; 0.28; 0.36 |
| ... and restore | 2.48; 2.53; 2.44 | 2.21; 2.15; 2.06 | 2.53; 2.52; 2.44 | 2.19; 2.21; 2.13 |
| 24 readers join | 0.74; 0.85; 0.71 | 0.40; 0.38; 0.31 | 0.88; 0.73; 0.70 | 0.33; 0.32; 0.29 |
| ... and restore | 3.42; 3.36; 3.29 | 3.10; 2.91; 2.93 | 3.70; 3.22; 3.17 | 3.02; 2.90; 2.98 |

Joining takes about half the time, and stalls and restores gain 7 to 21%. Commits are as they were, for 40% more CPU, now that links are encrypted and tensors get their figures.

## Why later commits are slow

We guessed that retention deletes beside the writes. **That was wrong.** The source of fabc6a06 ran `shardline bench --size 4GiB --saves 3 --readers ''` in three ways, in turn with plain writes of the same 6.4 GB. Those were sixteen `dd bs=4M oflag=direct conv=fsync` of 384 MiB of random bytes each, three times over with a second's pause and no deletion.

| Seconds | The first | The second | The third |
|---|---|---|---|
| `--keep-last 1` | 5.05; 2.56; 2.81 | 12.6; 11.9; 10.3 | 11.7; 4.5; 6.9 |
| `--keep-last 9`, which deletes nothing | 2.79; 3.61; 2.74 | 11.7; 12.4; 6.4 | 11.7; 13.3; 2.2 |
| Plain writes | 2.87; 2.93; 2.42 | 11.7; 12.2; 9.8 | 7.9; 7.8; 4.3 |
| `--keep-last 1 --dir /dev/shm` | 6.56; 3.45; 1.51 | 6.47; 2.92; 1.37 | 2.86; 3.45; 1.34 |

The VM's host took much CPU away in the first two rounds, and little in the third. That is the likely cause of the spread in the last row.

**The VM's disk takes 8 to 9 GB at 2 to 3 GB/s, and then falls to 0.4 to 0.5 GB/s,** whoever writes. `/proc/diskstats` showed that in all nine runs on the disk. A commit has 6.4 GB with its parity, so the first fits and the second does not. In memory no later commit is slower than the first. Retention's discards came as a commit ended, and after the slow writes.

The disk recovers at moments that we cannot predict, so today's third commit took 2.2 s once and 13.3 s another time. That spans the whole gap to the baseline, which we did not run again. On another VM [the tenant](one-command-for-the-headline.md#the-tenants-skipped-snapshots), which deletes as it goes, wrote over 20 GB with only short dips. We cannot see from within the VM whether a cache fills or a quota ends. The rates of plain writes elsewhere on this page are those of a rested disk.

## Where the time goes

Both tables are of 30659131. The limit is the larger of two: the CPU spread over 32 cores, and the disk at the 4.7 GB/s of plain writes and 5.0 of plain reads that another sitting had. The workers' CPU is not metered.

| 16 writers and 4 GiB, medians | Seconds | CPU: agents, nodes, leader | Limit | What the rest is |
|---|--:|---|--:|---|
| Join | 0.32 | | | The agents' start |
| Prepare | 0.23 | | | The arenas' pages |
| Stall | 0.12 | | 0.12, a plain copy | Nothing |
| The first commit, from the call | 2.18 | 11.8, 10.1, 0.13 | 1.4, the disk | [The start and the tail](fewer-requests.md#why-plain-writes-are-faster-than-a-commit), by an earlier profile |
| The second | 10.6 | 11.0, 9.7, 0.35 | The same | [The disk has fallen to about 0.45 GB/s](#why-later-commits-are-slow) |
| A restore on 12 | 2.19 | 10.0, 10.6, 0.15 | 0.9, the disk | [Waits between its stages](where-a-restore-waits.md), likewise |
| A restore on 24 | 2.98 | 14.3, 14.7, 0.20 | 0.9, both | The same |

| 2,048 writers and 2 GiB, one run | Seconds | CPU: agents, nodes, leader | Limit, by CPU |
|---|--:|---|--:|
| Join, and prepare | 6.5, 2.0 | | |
| Stall, with eight ranks on one GIL: the first, and later | 1.03, 0.55 | | |
| The first commit | 6.5 | 60, 20, 0.77 | 2.5 |
| A later one | 3.1 | 19, 13, 0.28 | 1.0 |
| 1,536 join, and restore 18 GB | 3.3, 17.0 | 365, 14, 0.9 | 11.9 |
| 3,072 join, and restore 35 GB | 8.0, 34.4 | 680, 28, 2.8 | 22.2 |
| 1,536 join, and restore rows as columns | 3.6, 34.5 | 726, 13, 1.6 | 23.2 |

At the full count a restore is the agents' CPU: 1.8 s a host on 3,072 ranks, for 91 MB. That is 20 s for each GB, where 16 ranks need about 1, so nearly all of it is fixed cost. **The run passes its limits, but that restore is not halved. It is slower than the 24.5 s of bedeb0f4,** and it reads the storage 1.06 times, where the stricter goal is 1.05. Both are single runs on different VMs, and we have not traced the difference.

## The ratios

`benchmarks.ratios` gave these medians in ms. In the sitting of b2a51b61 the VM's host took 10 to 20% of the CPU away.

| | FSDP, 56b75a4a | HSDP, 56b75a4a; b2a51b61 | DDP, 56b75a4a; b2a51b61 twice |
|---|---|---|---|
| Plain writes | 855, 1083 | 868, 1176; 1054 | 422; 456, 439 |
| A commit | 1128, 1498 | 1349, 1740; 1468 | 1127; 1170, 1034 |
| One read of what a rank holds | 47, 51 | 203, 207; 196 | 216; 234, 202 |
| A save's stall | 105, 103 | 224, 292; 213 | 431; 322, 301 |
| DCP's stall | 154 | 573; 442 | 537; 549, 476 |
| A snapshot's | 98 | 251; 206 | 312; 226, 213 |
| ... in turns | 94 | 90 | 64; 63 |
| The call with `overlap` | 23 | 33; 90 | 32; 100, 58 |
| Plain reads | 809, 827 | 809, 875 | |
| A cold join + restore | 385 + 1159, 424 + 1222 | 372 + 1753, 437 + 1842 | |
| DCP's cold load | 1586, 1724 | 2595, 2668 | |
| A join + restore from memory | 65 + 449, 75 + 418 | 87 + 1152, 89 + 1238 | |
| DCP's cached load | 972, 868 | 2354, 2173 | |

Here a comma parts runs. DDP's host had 18,664 MB of shared memory in all three runs, which is ten times the unique bytes, after saves, snapshots and calls with `overlap`. After snapshots in turns alone it had 5,604. The earlier page gave only the latter figure, from [another driver](timing-the-landed-code.md#saves), so we do not know whether this is new.

With nodes, plain writes took 997 ms and reads 820, the first commit 2,109, later ones 2,833, and a cold restore 1,279. On capped links a commit took 11.2 s and a restore 8.1. `benchmarks/results` has the runs of `failures` and `data_path`.

## What the tensors' figures cost

`benchmarks.speed.figures --states mix` commits 1 GB fifteen times as floats and as integers, in turn. The medians were 408 and 403 ms, 330 and 322, and 340 and 346. So the figures take 1.2, 2.6 and -1.9% of a commit, against a limit of 5. Single commits range over a quarter, which explains the 8.7% of one earlier run.

## Very large jobs and the tenant

These are single runs of fdd7fc6b. `benchmarks/results/scale.txt` has that of `benchmarks.scale`. Its restores lasted 136 and 109 s, since hundreds of hosts share a core, and the leader's 27 and 32 s of CPU are 9.5 and 22 beyond what it uses at rest. A new leader took 11 s, where [stolen cores](timing-the-tenant-and-the-leader.md) had given up to 91.

`benchmarks.scale.fleet --ranks-per-host 8 --hosts-per-rack 8 --snapshots 2` now ends on one machine. Its 4,096 ranks resume on 3,072 with all 10.5 GB right, 31.7 s after the failure. The limit is that of copies, links and disks, so nearly all the time is fixed cost on full cores.

| Seconds | Join | First save | Snapshot | Later save | Resume from memory | Snapshot after it | Resume from nodes |
|---|--:|--:|--:|--:|--:|--:|--:|
| Took | 10.8 | 11.2 | 2.1 | 6.7 | 30.2 | 5.7 | 30.2 |
| Limit | | 0.23 | 0.17 | 0.23 | 1.1 | 0.16 | 1.1 |
| The very first request for bytes | | 4.5 | 1.2 | 1.3 | 6.2 | 3.9 | 7.8 |
| Cores in use (%) | 89 | 60 | 79 | 62 | 85 | 72 | 84 |
| The workers' CPU | 158 | 81 | 43 | 70 | 199 | 55 | 208 |
| The agents' CPU | 27 | 125 | 35 | 58 | 599 | 81 | 392 |

`benchmarks.tenant --megabytes 600 --rows kills --free 0.2 0.4 1.05 1.2 2.3 4.4 --ways snapshot growth --store folder` ran beside `--megabytes 900 --rows evicted crash --faster 25`. The VM's host took 14% of the CPU away, and our limit of 260 s cut the last job of each: a growing trainer with 4.4 shares, and a crash in the middle of a copy.
Nothing was killed for memory. **The growing trainer with 2.3 shares ended early,** with no kill, no outcome and no memory used, so probably at its start. We kept no log. The jobs' steps take 0.3 s, and most of their snapshots were skipped. The crash redid no step, and its restore took 36 s. The eviction redid one, and its restore took **79 s**, where 1.5 downloads and 3 s are 26. That looks like the minute for silent holders, but was not traced.
