# Where the manual contradicted itself

An independent reader of the documents of 2221d449 found 31 places where they disagreed, and 58 where a default or a recipe looked unsafe. This page says what became of each.
The verdicts come from reading the present manual and the tests' expected failures, and the code where those were silent. No case was run again for this page.

- **Fixed:** the system changed.
- **Slip:** only the words were wrong, and they are mended.
- **By design:** within the fault model, it loses nothing that the user has not given up.
- **Open:** some of it still holds, and is among [the known issues](../../docs/known-issues.md).

## Pages that disagreed

| The disagreement | Verdict | What holds now |
|---|---|---|
| One step, or two tries joined; readers that each choose a step | open | A rollback that the store cannot see can still join two tries. Readers that cannot agree now raise. |
| "No known bug restores wrong values", beside two that do | slip | The sentence is gone, and the README lists the wrong values. |
| Pauses cost only time, or a snapshot after 10 s and a run after 15 s | fixed | [Holders](../bugs/timers-cost-a-held-snapshot.md) and [jobs](../bugs/rm-took-a-pause-for-death.md) get a minute. After that a pause counts as a loss, as the README says. |
| A step that is being read stays, or has no pin | open | A reader without a pin can lose its step, and then raises. |
| Three meanings of "held" | open | A rack with most of the hosts [now gives `staged`](../bugs/held-snapshot-dies-with-its-rack.md). An only or unnamed rack is not covered. |
| Full disks cost only time, or a held snapshot | fixed | [They are an outage](../bugs/timers-cost-a-held-snapshot.md). The expired key is a known issue. |
| Any old disk, or none for the recipe's etcd | fixed | [The recipe uses Shardline's members](../bugs/the-recipe-leaves-the-catalog-open.md). Two such disks at once can stop the store, which is a known issue. |
| Every commit restores, or some pickles do not | open | [Most are read, or refused at the save](../bugs/sound-pickles-commit-and-are-refused.md). A few still make the restore raise. |
| Any number of workers, or not in two recipes | fixed | [PyTorch's example resumes](../bugs/first-example-fails-on-another-size.md). torchtitan's loader has no position for another size, so the job stops with an error. |
| Only commits, or also a held snapshot | by design | A restore gets one only if it asks for `"held"`. |
| A fixed stall, or one that overruns | open | [Plain values obey the limit](../bugs/plain-values-overrun-the-stall-limit.md). An adapter's conversion is not interrupted. |
| Checksums on every byte, or not on the local copies | open | The two copies within a host's memory have none. |
| Any node may be lost, or two domains stop | open | The recipe now asks for three. Two still need an operator after a loss. |
| Carry on without waiting, or wait for a rescue | by design | The wait keeps the held step. `"held"` does not wait for the commit, and `rewind` gives it up. |
| With no free arena a save is skipped, or overwrites a snapshot | fixed | [It is skipped](../bugs/save-overwrites-a-kept-snapshot.md). |
| The last commit before the call, or one after it | slip | promises.md now names the save or rescue that a restore waits for. |
| What ends a held snapshot | slip | limits.md now lists `copy`, `import` and removal. |
| A restore disturbs no job, or makes it skip snapshots | slip | promises.md now says that it fences none. |
| An outage kills no job, or `commit` raises | slip | The promise now names `save` and `snapshot`. That two adapters wait is a known issue. |
| What releases a kept step | fixed | [A save after a rewind no longer does](../bugs/a-save-replaces-a-kept-step.md). beside-a-run.md no longer says "only", since `overwrite=True` and `rm --all` do. |
| Two meanings of `overwrite=False` | by design | `StorageWriter` takes it as DCP does, and only refuses more. |
| `rewind` deletes nothing, or ends snapshots | slip | commands.md says both. |
| A restore skips and converts nothing, or some do | slip | api.md now says that it fills all that the state asks for. DCP and Megatron keep their own rules. |
| A stopped agent loses its snapshot, or commits it | slip | operations.md now speaks of what it cannot commit. |
| Repair after 15 s, or only on replacement | slip | limits.md now says that another node must be able to take the fragments. |
| Memory for six times a part, or more | slip | The README now says "at least". |
| What the job token can do | slip | security.md now has a Checkpointer's calls, and excepts `flush`. |
| No checkpoint runs code, or the list is no sandbox | slip | torchtitan.md now says only that classes must be listed. |
| What is open without a token | slip | security.md now points to the whole list. |
| `may_differ` cures FP8 state, or only sometimes | fixed | [It needs no option](../bugs/equal-fp8-state-fails-every-save.md). |
| Skipped snapshots are told once, or every five minutes | slip | The README no longer says "once". |

## Defaults and recipes

| The worry | Verdict | What holds now |
|---|---|---|
| Two tries at a step can join | open | A program must raise `generation` for [a rollback that no store can see](../ordering-tries.md). |
| Ranks without write access restore different steps | fixed | [They agree or raise](../../docs/stores.md#readers). |
| Reordered parameters swap their moments | open | [Their names are noted](../bugs/optimizer-without-its-model-gets-another-order.md), unless no one module has them all. |
| Megatron's first step undoes loaded weights | fixed | [The main copies follow](../bugs/first-step-undoes-restored-weights.md). |
| Ranks' differing data is dropped | open | [Replicas](../bugs/sampled-replicas-commit-a-difference.md) and [keys](../bugs/one-key-drops-a-ranks-value.md) now fail the save. Plain values only warn, and what DCP or Megatron drops is not compared. |
| Clear text, beyond loopback | open | Both still take a setting. |
| The recipe's catalog is open to all | fixed | [It takes the operator's token](../bugs/the-recipe-leaves-the-catalog-open.md). |
| One job token opens every run | open | Run tokens are still an option. |
| `rm --all` takes a live job's run | fixed | It sees [a DCP job](../bugs/rm-all-misses-a-dcp-job.md), and gives [a paused one](../bugs/rm-took-a-pause-for-death.md) a minute. |
| A scheduler kills the agents with the job | open | It takes a service agent. |
| A handler saves a half-loaded state | open | Only if the program loads the values itself, which no store can see. |
| A mistyped folder begins the run anew | open | A reader now raises, but a job that may save does not. |
| Restoring an old step does not last | by design | [A restore only reads](../a-restore-only-reads.md), and all steps stay. |
| A writer continues from its process's last restore | by design | If that is stale, its save is refused. |
| A failed restore leaves a mixed state | by design | It fills in place and raises. The checkpoint is whole. |
| Restores are matched by count | open | Ranks that retry alone can get another step. |
| Saved names that the state lacks are ignored | by design | That is how a subset is read. `unexpected` reports them. |
| All ranks get one rank's values after a resize | open | [They follow the layers, or are refused](../bugs/one-ranks-values-for-all.md). Lightning's loaders still get rank 0's. |
| DCP casts, and keeps one rank's values | by design | The backend gives what DCP's own gives. |
| An ambiguous strided placement | slip | It is refused, as pytorch.md now says. |
| A device writes during an overlapped copy | open | Linux does not see it. |
| Damage in a local copy | open | As in the first table. |
| The data goes on elsewhere with another batch size | by design | The trainers count batches, and each page says to keep the size. |
| Generators are dropped, and tokens miscounted | open | Generators go as in the trainers' own files. [The count carries over](../bugs/torchtitan-miscounts-tokens-after-a-resize.md), except from some older or imported steps. |
| The edit to Megatron-LM leaves things out | open | It saves no state of ModelOpt, and Energon's apart from the commit. |
| Saved options replace a group's own | by design | PyTorch's `load_state_dict` does the same. |
| A reader apart from its job gets an older step | open | It now waits first, and warns. |
| Lightning passes over a save under another path | fixed | That is Lightning's own file, and [a job that has only those does not begin anew](../bugs/lightning-begins-anew-over-own-saves.md). |
| An export with only a config checks nothing | by design | It warns, and the checkpoint stays. Nothing shows RoPE's settings. |
| Shared tokens, two etcds, cloned machines | by design | They are beyond the fault model, and limits.md lists them. |
| A node's default domain is its machine | open | Containers on one server still count as apart. |
| A second job fences the first | by design | That is how a restart takes over. A stale one is refused. |
| Saving again replaces a kept step | fixed | [That save fails](../bugs/a-save-replaces-a-kept-step.md). |
| `overwrite=True` and `load_step` do more than elsewhere | open | Retention still takes the steps that they leave behind. |
| Three checkpoints, also under Transformers | fixed | [The trainer's steps are spared](../sparing-a-trainers-steps.md). A follower warns if it skips any. |
| A folder has no parity | by design | The storage supplies it, and damage raises. |
| `import` and `copy` end a snapshot | open | [An import](../bugs/import-ends-a-later-snapshot.md) or [a copy](../bugs/copy-ends-a-stranded-snapshot.md) of an earlier step is refused. A copy of the same step is not. |
| Holders are given up after 10 s | fixed | [They get a minute](../bugs/timers-cost-a-held-snapshot.md) in which the store serves. |
| Racks are unnamed | open | Such a rack is not covered. |
| Snapshots die with their agents; no spill folder | open | The first takes `SHARDLINE_MEMORY_DIR`. The second has a default, which deployment.md now gives. |
| A preemption's grace is too short | open | The job resumes from its last commit. |
| A save overwrites a snapshot; full disks end a rescue | fixed | [The save is skipped](../bugs/save-overwrites-a-kept-snapshot.md), and [the rescue waits](../bugs/timers-cost-a-held-snapshot.md). |
| Ranks that drift hold few snapshots | open | It takes a barrier. |
| A job trains on with only warnings | by design | A save is never queued, and nothing is called saved that is not. |
| No timer commits a snapshot from before a restore | open in part | [Frequent restores stop the commits](../bugs/restores-stop-the-commits.md), but [a fence ends no snapshot](../bugs/fence-ends-the-held-snapshot.md). |
| `close` only warns of the archive | open | [It raises](../bugs/close-only-warns-of-the-archive.md), and [kept steps are copied](../bugs/an-archive-lacks-the-best-step.md). There is still no metric. |
| A current catalog deletes a backup | open | [It refuses](../bugs/current-catalog-deletes-a-backup.md), but for [one case](../bugs/a-backup-beside-one-current-disk.md). |
| A lost domain is not rebuilt, and rot lies unseen | by design | Parity covers both, and `tolerates` shows the loss. |
| Safetensors leave plain values out | by design | The command names them, and its source stays. |
| Nothing is encrypted on disk | by design | The storage's permissions and encryption apply. |
| Access cannot be revoked at once | open | It takes the end of the agents, or a new operator's token. |
| Roles check no host names | open | A job with a shared certificate can read one request. |
| Pickles, and shared files of settings | open | The list is no sandbox. [Each user has a file](../bugs/job-env-runs-code-in-other-agents.md). |
| `/metrics` shows names to anybody | open | It needs no token. |
| Two bounds that take a barrier | open | Both end in an error. |
| Ranks hear different outcomes | open | It takes a host's long silence. |
| An etcd of one's own fills up; two domains stop | open | The recipe no longer has such an etcd. Two domains still need an operator. |
| Uploads, pins and copies keep space | open | They cost only space. |
