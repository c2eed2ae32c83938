# The first fixes after 2221d449: their cost, their testers and the leads that are left

## What they cost

This compares 2221d449 with 027cb1d2, which has most of the fixes, alternately and four times each on a quiet machine with 32 cores. The command was `shardline bench --size 2GiB --writers 16 --workers-per-host 2 --saves 5 --readers 12,24:transposed`, with and without `--store FOLDER`. Each cell has the four runs' range.

| | Servers, before | Servers, after | Folder, before | Folder, after |
|---|--:|--:|--:|--:|
| A later save's stall, ms | 50 to 58 | 50 to 59 | 51 to 61 | 57 to 66 |
| A later commit, s | 2.36 to 3.77 | 1.58 to 3.65 | 0.79 to 1.10 | 0.72 to 1.03 |
| A restore, s | 2.44 to 3.05 | 2.46 to 2.53 | 1.63 to 1.82 | 1.60 to 1.85 |
| Rows as columns, s | 2.16 to 2.33 | 2.49 to 2.60 | 2.05 to 2.32 | 2.25 to 2.80 |

Rows as columns take about 15% longer, most likely for [the check of strips](../bugs/strips-vouch-for-damaged-blocks.md). The stall in a folder may have grown by 5 ms. A restart after a lost host and the adapters' calls were not timed.

## What testers of the fixes found

Every group of fixes passed its own tests and the cases that had shown its bugs. A new independent tester then broke each group, mostly with programs that had worked on 2221d449.

| Fixes | Finds | New since 2221d449 |
|---|--:|--:|
| PyTorch's values | 12 | 9 |
| Folders and buckets | 8 | 7 |
| Archives and kept steps | 9 | 6 |
| The trainers | 9 | 4 |
| Held snapshots | 7 | 7 |
| The fixes of the last four groups' finds | 4 | 4 |

So a fix needs a tester who compares it with the last release, and so does the fix of a fix.

## A starved run of the history tests

The real-process tests ran on 027cb1d2, seven at a time on nine cores. Five history tests failed, and four more were stopped. All violations but one were timeouts or too little work. In that one, a restore got step 18 though step 20 of a launch that had since been fenced was staged. That snapshot's outcome had taken 17 s. It was not traced, and [the rule for fences](../fences-end-no-snapshot.md) has changed since.

On 6ffc2ac4, the five ran three at a time, at first on eleven cores. Three passed. That with etcd had two launches that timed out as they joined, and that in a folder showed [a forgotten reader](../bugs/a-lone-reader-is-forgotten.md).

## Leads

Seen once:

- Serverless seed 51 had a needless skip on 67ba9f5f: after a restore of an older step, two old snapshots kept their arenas. The seed has had another story since.
- `test_a_test_after_fit_loads_the_best_step[min-2]` exited with 1 in one run of twelve, and its output was not kept.
- `test_an_older_agent_uses_the_worker_s_key` met a reset connection to MinIO in one run of four, on a starved machine.
- A restarted job seems not to archive its first commit at once.
- `dcp.load` cannot load a `OneCycleLR` that the Checkpointer has saved. A `PerRank` of a JAX array fails the save.

Only read:

- A backup of only two disks of three [cannot be noticed](../bugs/a-current-catalog-still-deletes-some-backups.md). An older archive whose latest step came by `copy` refuses a run that has retired that step.
- If Lightning's save over `best.ckpt` fails and the job is then killed, the older step has no path. An old run's spared steps outlive `overwrite=True`.
- torchtitan's `load_step` rewinds, and its saves are skipped while another is in flight. A restart that passes over three snapshots with NaN weights should be refused at its first save.
- Megatron saves only rank 0's `optimizer.state_dict()`, so a frozen first stage may lose the others' step counter.
- S3's directory buckets do not list in order, and are not refused. `Bucket.list` sorts, so only the search for unfinished uploads relies on the order. The Azure CLI's names for an account and its key are not read.
- Any variable with `ENDPOINT` in its name is part of a memory folder's identity.

Not tried by anybody: GCS, two real users of one folder, one disk that votes twice, and JAX on several processes.
