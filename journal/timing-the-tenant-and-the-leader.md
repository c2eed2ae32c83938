# Timing the tenant and the leader

The changes for a tenant and for very large jobs had been timed mostly on a few busy cores. These are all the runs that we then made on 32 cores with nothing else of ours on them. Our own time limits cut several, and each of those is marked.

## The leader, on servers

`python -m benchmarks.scale` has 16,384 ranks on 4,096 hosts, and 660,000 names. The VM's host took cores away in every run, and the figures follow that. The last four columns ran in this order on one VM, with `--rest-seconds 4`, and the first on another, with 8.

| Seconds | 67c507f0 | 927fe3d8 | 2f79ca70, before the changes | 927fe3d8 | 927fe3d8 | Limit |
|---|--:|--:|--:|--:|--:|--:|
| The cores waited for the VM's host / were used | 1,116 / 5,634 | 1,633 / 3,088 | 403 / 2,367 | 174 / 1,358 | 600 / 3,475 | |
| The first join / the leader's CPU for it | 16.1 / 11.9 | 32.1 / 23.6 | 21.1 / 18.8 | 12.6 / 10.5 | 13.3 / 11.4 | |
| The leader's CPU for the first commit | 19.8 | 20.1 | 70.1 | 10.3 | 14.7 | 6 |
| ... for a later one | 7.8, 3.6 | 2.9, 2.9 | 7.5, 7.4 | 2.3, 2.3 | 2.9, 3.0 | 0.5 |
| ... for a snapshot | 1.13, 1.69, 0.66 | 0.99, 1.15, 1.05 | 1.42, 1.42, 1.63 | 0.79, 1.02, 0.77 | 0.65, 0.61, 0.73 | 0.15 |
| ... at rest, in cores: after the join, and the snapshots | 0.083, 0.083 | 0.116, 0.128 | 0.137 | 0.068, 0.111 | 0.070, 0.082 | 0.02 |
| ... with no job | 0.042 | 0.052 | | 0.043 | 0.049 | |
| From the last copy until held | 1.3 to 3.0 | 1.5 to 2.5 | 1.5 to 1.9 | 1.2 to 1.8 | 1.2 to 1.3 | 0.4 |
| ... of which the last host's shared process computed | | 0.7 to 1.0 | | 0.7 to 0.9 | 1.0 to 1.1 | |
| The slowest heartbeat | | 0.28 | 0.74 | 0.13 | 0.18 | 0.3 |
| The slowest answer to another job | 0.85 | 2.97 | 4.4 | 0.36 | 0.58 | 0.3 |
| The leader's peak memory (GiB) | | 1.34 | 2.15 | 1.28 | 1.31 | 4 |
| An agent dies, until a snapshot is held | 3.6 | 7.1 | 58.7 | 4.7 | 4.1 | 15 |
| The leader dies, likewise | 37.7 | 91.0 | Cut | 19.4 | 12.8 | 15 |
| The leader's CPU to join 12,288, and to restore them | 1.5 + 35.5 | | | | | 6 |
| ... 24,576 | 6.4, and cut | | | | 6.6, and cut | 6 |

Only the fourth run ended by itself. The second was cut after its last phase.

**Every goal for the leader's CPU, the wait and the other job is missed.** Beside the old code on the same VM, the new spends about two fifths as much on a later commit, and half to three quarters on a snapshot. The old code ran only once, and it has probes in every phase, which the new benchmark leaves out of those two rows. So that overstates the gain.
Nor is the new code better than [054b7f1c was on a quieter machine](combiners.md#against-6a8171e8), before encryption: 1.4 s for a later commit, 0.8 for a snapshot, and 7.8 to replace a leader.

The restore on 12,288 ranks lasted 172 s, since hundreds of hosts share each core, and the leader used 0.2 cores all the while. We have not traced that, nor why a new leader can take 91 s. The benchmark takes no snapshot after a restart.

## The tenant

`python -m benchmarks.tenant --megabytes 900` ran on bedeb0f4, and the VM's host was quiet. Six groups of rows ran side by side, and shared the one disk. The rows with a bucket had `--faster 6`, so a step took 20 s, the disk 4.7 s and a plain upload 62 s. Each of those ran once.

| Row | Result |
|---|---|
| `plain` | An upload took 63.7 s, and a download 62.8. |
| `little`, with 0.4 shares free | A commit took 73.3 s and a restore 65.1, which is 1.15 and 1.04 times those. |
| `killed`, with 1.2 and 8 free | Each redid one step. The restores with `"held"` took 15.0 and 17.6 s. |
| `notice` | No step was redone, and a default restore took 74.2 s, since it waits for the commit. The job with `"held"` was cut at 450 s. |
| `crash` | **It failed:** the first job ended, or lost a process, before it had resumed. We kept no log. |
| `evicted`, with `--faster 25` | **All three tries were cut** at 140 s. |
| Those two again, with `--faster 40 --store folder` and no other rows | Each of the two crashes and the eviction redid one step, and nothing was killed. |
| `crash` on a busy machine, with e3f74dd2 | With the default share and `--faster 20` it redid 0 and 1 steps. With 900 MB and `--faster 25` it **failed** as above. The arenas were on the disk, and the agent was killed with 1.65 GB of private memory while the new workers allocated. Its rescue had probably sized its buffers while the workers were dead. |

The rows `plain memory dcp` ran twice, with `--store folder --step-seconds 2 --disk-seconds 0`. A plain copy took 139 ms both times. That is `np.copyto` on one thread a rank, so it is no floor.

| Shares free | Peak, in shares | Stall (worst), ms | Of seven snapshots |
|---|--:|--:|---|
| 8 | 5.02, 5.02 | 64 (84), 68 (72) | All held |
| 4.4 | 4.01, 4.01 | 63 (93), 61 (101) | All held |
| 2.3, with a disk | 2.03, 2.03 | 70 (80), 59 (63) | 5 and 7 held, and the rest skipped |
| 1.2, with a disk | 1.05, 1.05 | 56 (58), 57 (68) | 4 and 7 held, and the rest skipped |
| 1.2 | 1.00, 1.00 | 75 (100), 70 (98) | All staged |
| DCP's `async_save`, with 8 | 2.16, 1.91 | 343, 293 | |
| ... with 1.2 and 0.4 | Killed in all four jobs | | |

Then `kills` ran with 600 MB for seven amounts of free memory side by side, which overloaded the disk, and was cut at 90 s.

| Shares free | 0.2 | 0.4 | 1.05 | 1.2 | 2.3 | 4.4 | 8 |
|---|---|---|---|---|---|---|---|
| Snapshots | **Killed** | Ended | Ended | Ended | Ended | Ended | Ended |
| ... while the trainer grows | **Failed** | Cut | **Failed** | Cut | **Killed** | Ended | Ended |
| DCP | Cut | Cut | Cut | Cut | Ended | Ended | Ended |

**So a process can still be killed for memory.** The two that failed had no kill, and we kept no log of them. With only a sixth of the real times and no restore with `"held"` after a notice, we did not work out a day. [Its floor](a-footing.md#the-day) is above the goal anyway.

## What it cost a job with plenty of memory

2f79ca70 and bedeb0f4 took turns with `python -m benchmarks.ratios fsdp --parts stalls,restores --tries 2`. Then each ran `python -m benchmarks.failures workers host --count 3 --seed 1` once.

| ms | 2f79ca70 | bedeb0f4 |
|---|--:|--:|
| A save's stall | 110, 100, 100 | 104, 109, 100 |
| A snapshot's stall | 91, 101, 111 | 107, 89, 93 |
| A call with `overlap` | 25, 36, 25 | 30, 27, 33 |
| Until held | 789, 745, 752 | 712, 718, 719 |
| A later commit | 4,906, 1,136, 1,127 | 1,242, 1,151, 1,116 |
| The constructor, with a running agent, on 16 ranks | 72, 65, 62 | **101, 88, 77** |
| ... on 12 | 73, 76, 66 | **94, 89, 82** |
| ... with a new agent | 392, 419, 371 | 410, 414, 388 |
| A restore from memory, on 16 | 302, 258, 285 | 289, 283, 294 |
| ... on 12 | 474, 489, 412 | 484, 492, 492 |
| A cold restore | 1,288, 1,338, 1,265 | 1,161, 1,186, 1,168 |
| The workers die, until all have resumed (s) | 0.8, 0.7, 0.8 | 0.8, 0.5, 0.8 |
| A host is lost (s) | 8.3, 7.9, 7.9 | 7.9, 7.6, 7.9 |

The stalls and the restarts are no slower. **The constructor takes about 20 ms more,** for a cause that we have not traced. The restore from memory on 12 ranks may be 4% slower, and the cold one is 9% faster.

## The full count

One run of `python -m benchmarks.full_count --model dense --restores 2` on bedeb0f4 restored 3,072 ranks in 24.5 s, and 1,536 in 18.9 s. The cores waited 118 s for the VM's host. On another day 267a0b8a had taken 25.0 and 12.2 s. **So the restore is not halved, and the smaller one may have become slower.**

`python -m benchmarks.scale.fleet --host-size 9MiB` **failed** in its first join, when a process of ranks died. We kept no log.
With `--ranks-per-host 8 --hosts-per-rack 8 --snapshots 1` and the default size, it **failed** too, with "can't start new thread", just after its later commit. The kernel had killed nothing for memory, so both runs may have met the machine's limit on threads. We did not count them. Neither resumed, so no byte was checked. [The phases that ended](where-the-time-goes.md#a-run-on-one-machine) are recorded.
The bucket's restores and the first join of 100,000 ranks were not run.
