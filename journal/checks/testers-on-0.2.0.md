# Three testers on the source of bbedc1e4

Three independent testers had about an hour each, on one shared machine of 8 cores. They ran the unchanged programs as separate processes. One tried the core, one the operator's tools, and one the clients and adapters. They found 8, 10 and 15 bugs, which are in [the list of bugs](../bugs/README.md). This page has their fault checks, what held, and the leads that they left. The fixes of 0.3.0 came later, so some leads may be cured.

## The core

The tester recorded what clients sent and got, and judged that with an earlier tester's checker, whose rules stayed as they were. All four runs had service agents and local disks, and the first three had racks. In the second and third, the monotonic clock of all processes ran four times as fast, so that long silences fitted in the hour. Their seconds are by that clock. A jump moved one machine's calendar by up to ten years either way, but did not reach etcd.

| Store | Faults | Seconds | Faults made | Commits | Held | Restores | Flags |
|---|---|--:|--:|--:|--:|--:|--:|
| Bucket | Lost racks and hosts, wiped disks, reboots, killed and stopped agents, preemption and crashes | 261 | 35 | 75 | 218 | 36 | 0 |
| Folder | Pauses, suspensions, cuts, splits and lost racks of 65 to 130 s; 355 jumps; `save_deadline=40` | 1,068 | 10 | 72 | 132 | 101 | 7 |
| Servers, one coordinator | Faults of 65 to 75 s at the leader, a node, the store and the job, with a second in each; 302 jumps; `save_deadline=40` | 910 | 17 | 36 | 60 | 62 | 1 |
| Servers, etcd and a standby | Short faults at every role, 18 rewinds, 54 jumps and shifted monotonic clocks | 164 | 21 | 27 | 57 | 43 | 2 |
| All | | | 83 | 210 | 467 | 242 | 10 |

There was no wrong byte, no mix of steps, no lost commit, and no held snapshot lost within the fault model. The seven flags are the documented `LaunchError` for hosts that cannot reach each other, during two cuts of 130 s. The one is [a restore that passed its own staged save](../bugs/a-restore-passed-its-own-staged-save.md). The two came from the harness.

Two more checks held:

- Four hosts in two racks lost power together, 6 times in a folder and 8 times on servers, on the fast clock. In 10 of those rounds one rack's or host's disks were wiped too. The hosts booted up to 70 s apart, some twice. Every restart had right bytes, and at least the newest step that was complete on the disks.
- In a bucket, the calendar of the leader's host, or of both hosts, jumped by an hour for 100 s, once each. No call raised, snapshots stayed held, and commits went on or came back with the clock.

**Leads.**

- A hung local disk should use up an agent's threads through `InFiles.read`, as [a hung mount](../bugs/mounts-that-hang.md) does. That page has more leads.
- By reading, ten minutes of `EACCES` on a folder, as after an expired Kerberos ticket, deleted the parts on a local disk. A calendar that is 5 to 15 minutes behind should renew a profile's credentials too late (`objects/profiles.py`).
- A restart from the local disks gave up later held snapshots with no warning, in three runs.
- Once, a restart got the last held step, and still warned that its hosts had nothing.
- Once, a service agent exited at once because the interface in `SHARDLINE_ADDRESS` had no carrier, as early in a boot.

The tester did not try staggered boots in a bucket, little memory with service agents, silences of ten minutes for pins and followers, long silences with etcd, an evaluator in a bucket, or readers on full storage.

## The operator's tools

| Check | Faults | Outcome |
|---|---|---|
| Recoveries under a running job, 3 nodes, 44 steps | 26 kills, 11 forced recoveries and 1 plain, 2 lost or old catalogs, 2 emptied disks | The listing, marks and bytes were right after each round. |
| The same, 2 nodes, 25 steps | 8 kills, 5 forced and 1 plain, 3 lost catalogs, 1 emptied disk | The same |
| The same, 4 nodes, 29 steps | 22 kills, 8 forced and 1 plain, 4 lost or old catalogs | The same |
| A move from etcd to etcd, and back | A paused old leader that wakes | It answered, and changed nothing. |
| A move from SQLite to etcd, and back | The same | It was right up to the move back, which asked for `--yes`. The script stopped there. |
| A move to a copy of the SQLite catalog | The same | It met [a bug](../bugs/move-catalog-advises-itself.md). |
| A successor on a copy of the etcd under the same URL, and then the old leader on the real one | Once on sound disks, and once on full ones | Calls raised `CatalogLostError` until `recover`. Both ranks got one step, and no commit or `rm` was undone. |
| The alerts in a real Prometheus, with their durations divided by 20 | NaNs, skips, a hung rank, 2 dead nodes, a dead coordinator, a lost catalog | Eight fired when they should, and none falsely. `ArchiveFailing` fired in another run. |
| Twins, an archive, import, export, a second mount and a move, on bindfs | None | All were right, and `rm --all` left no save behind. |
| A job on bindfs | A killed daemon, and a remount under another device number | It went on, and lost nothing. |
| A job whose store or archive is on bindfs | A paused daemon | It went on holding snapshots, or committing. New jobs and the verbs hung. |

The two leaders never ran at the same moment. Read-only disks and changes of the voters were not tried with them.

**Leads.**

- On a move back to the catalog of a leader that woke after it was replaced, `recover` lists long retired steps as "Would delete", and blames a clone (two runs of two). With `--yes` nothing was lost.
- A dead job whose snapshots had all failed passed `status --check`, and its alert ended as it died.
- By reading, a job in a folder that fails its first save and ends may never raise `ShardlineSavesFailing`, since `increase` needs two samples.

The tester did not try the alerts for filling and sick disks and slow hosts, `NoRecentCommit` at its real hour, mounts that show old contents, a `--force` that gives commits up or has several nodes in a domain, `drain`, backups, the upgrade, `memory.high`, srun or autoscalers.

## The clients and adapters

No run lost a committed step. These held:

| Check | What ran |
|---|---|
| JAX across processes | Three seeds of four jobs in a chain, each of 1 to 4 processes and four trees of 14 leaves. They had shuffled and partial meshes, 13 dtypes and two kinds of memory. Every local shard was right, once [one case](../bugs/two-jax-leaves-could-not-be-restored.md) was left out. So were `unreduced` sums, weak types, layouts and `PerRank` from two processes to three. |
| Loans from a live job's arenas | Two readers made 112 restores of `"held"`, with 39 pauses, and none had a wrong item. Nothing checked that each used a loan. |
| A late rank across a rollback of the catalog | There were 6 faults on two nodes with SQLite: a killed coordinator, an old catalog and a lost one, each with rank 0 open or closed. The late rank always got rank 0's step. |
| Megatron | Ten resumes on two ranks, nine on another layout, with shared experts, query groups and singleton shards. Losses matched the unbroken job's to 1e-7, and to 4e-5 in bf16. |
| DeepSpeed | `resize`, three casts, a new parameter, another accumulation and a rollback under stage 3 |
| Transformers | The saves of nine less usual settings resumed as its own files do. A snapshot in a stream's second pass is inexact, and so is its own file of that step. |
| `export --format hf` | 14 of 15 tiny models came back equal. Mixtral, GPT-NeoX and LLaVA needed a folder with only a config. ViT then also asked for `--strip-prefix`, which was not tried. |
| torch 2.11.0, on the CPU | Sixteen of our test files gave 194 passes and one expected failure. 2.8 and 2.14 were not run. |
| Handlers of SIGTERM | None is installed by importing torch, triton, inductor, torchft, torchao, grpc, tensorstore, pyarrow, datasets, tensorboard, wandb, deepspeed, jax, orbax or absl. |

**Leads.** Megatron's `load` zeroes a resized vocabulary before the fill, so a refused load should leave it zeroed. The tester did not try CUDA, buckets, or NaNs in a `PerRank`'s tensors, and ran torchtitan and the DCP backend only through our own tests.
