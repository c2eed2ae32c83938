# Can any rule mend the last four wrong resumes?

Each of these was on the list of bugs. For each, two histories leave a reader with just the same evidence, and need different answers. So any rule is wrong for one of them, unless it refuses both, and one of the two is the common case that must work.

## One scheduler for all stages, in checkpoint format 2

That format stored one copy of each plain value. Take two jobs of two stages. In the first both have `MultiStepLR(milestones=[100])`, and in the second the later stage has `[200]`. Before step 100 their checkpoints have the same entries. A restore must give the later stage 100 in the first case, since the fresh scheduler may have been made with anything, and 200 in the second.

DCP's own files do the same. The rates can be mended, since [each group has its own](values-that-differ.md#format-2). The restore warns whenever such a step has several stages.

## What a DeepSpeed object's own `state_dict` adds

Up to 09a6c82a the adapter never called that method, so two jobs that differ only in such a value saved the same entries. The restore warns if the fresh object has such code.

## Lightning's snapshots between epochs

Up to 09a6c82a such a snapshot has the loader's state from the end of a pass. A loader that goes back by two batches when it is given that state, and one whose next pass has just two batches, yield the same calls and batches. The first must be started again, and the second must not. [Of 52 loaders](lightning-beside-its-files.md), 51 resume exactly, and the other does not with Lightning's own file either. The resume warns.

## Two hosts on a FUSE mount that caches

Host A commits and dies. Host B starts while its mount still shows the folder as it was before that commit. It sees just what it would see if A had died before the commit, in which case it must go on. No bound on the cache's age can be read from the mount. [The other options](mounts-that-cache.md) rest on a guessed bound, or refuse a job on one host. A reader of DCP's files on that mount would miss the checkpoint too.

## A second reader

**The first proof fails.** Steps that 9c4015d had really saved were restored on two stages.

| The stages' schedulers | What the later stage got |
|---|---|
| `MultiStepLR` with `[100]` and `[200]` | A refusal. Each milestone is an entry, so the two checkpoints above do differ. |
| `StepLR` with 100 and 200 | 100, and the warning |
| `ReduceLROnPlateau` with a patience of 10 and 20 | 10, and no warning of it, since that hung on `base_lrs`. It now warns. |

The fresh schedulers are evidence too. If they agree, nothing changes. If they differ in an attribute, and the stored value is one stage's fresh one, then either the program is unchanged, or it has been given a difference that it expects the restore to undo. Today's rule serves the second, which is the rare one. To let each stage keep its own value would resume every unchanged program's settings, and a refusal would never be wrong. Either needs the ranks to compare. Only an attribute that began alike and then diverged, such as `best`, is beyond any rule.

The other three were read, and not run.

- **DeepSpeed:** the proof holds, since the value was never stored. The warning looks for other keys of a module and for an optimizer's own method, so it misses a hook of an optimizer, and code that changes a value under the same key.
- **Lightning:** it holds for a loader with no length, or a false one. A true length tells the two apart, at the price of reading ahead. No loader is known that needs this.
- **FUSE:** it proves that B may resume from an older step. It does not prove that A's commit must be destroyed. If each mount wrote under names of its own, and deleted only what it knew to be dead, both would survive, and the fork could be reported once the caches agree.

## What followed

A stage is now refused if an argument of its scheduler's constructor is not the stored one. That needs no word from other ranks, and `may_differ` takes the stored value. It also refuses a pipeline whose settings were all changed on purpose, which has that remedy. To keep the fresh value would have been silently wrong for that one.
All four stay on the list of bugs, in what is left of them. [Records with names of a mount's own](forks-on-mounts-that-cache.md) were built later.

## A third look

**The scheduler is a limit.** What is left of it is an attribute that began alike on all stages and then diverged: progress such as `best`, or a setting that the program changed on one stage as it ran. Take two jobs of one program, in which stage 0 has seen a best loss of 1, and stage 1 of 1 or of 2. Format 2 stored one stage's value, so both checkpoints have the same bytes. The fresh schedulers are alike too, since neither has seen a loss. A restore thus has the same inputs and must give stage 1 two different values. To refuse both would refuse every pipeline with a scheduler. DCP's files are no better: two ranks saved a `ReduceLROnPlateau` with a best loss of 1 and 2 and a patience of 10 and 11, and both got 1 and 11 back.

**DeepSpeed stays a bug.** No rule can bring back what was not stored, but DeepSpeed's own files have it, so it is no limit. The warning now goes by the code and not by the keys, so it covers an optimizer's hooks, and a module that puts a value under a buffer's own key. To refuse such a step unless `missing="skip"` is given would end the wrong answer, but would stop every such job at its upgrade, and the release that saved it had resumed without those values too.

**Lightning stays a bug.** A true length does tell the two cases apart, but only at the end of the pass. A loader that goes back by n batches and one that begins a full pass give the same calls for n batches, whatever n is.

| Option | Why not |
|---|---|
| Read the pass through once, and load the state again | Every loader with a state would cost an epoch of reading at the resume. |
| Read ahead by a fixed number | It is a guess, and a save meanwhile would get a state that is beyond the trained batches. |
| Read ahead for as long as the state stays the saved one | A state that has only the epoch's number stays so, and the whole epoch would be in memory. |
| Load no state, as Lightning's file of an epoch's end does | It is exact wherever that file is, and deletes code. But an endless stream, which resumes exactly today and did in that release, would begin again. None of the 52 loaders gains. |

## The stored bytes

A reader who wrote neither adapter had 09a6c82a itself save two histories of each kind, and compared every tensor and every value of the two steps.

| Trainer | The two histories | Entries | Those that differ |
|---|---|---|---|
| DeepSpeed, stage 2 | A layer's and the optimizer's own `state_dict` add a 0, or a 1. | 10 | None |
| Lightning | A loader's state is the shard that it reads, of two. One job's epochs have the rows 0 to 3 each. The other's second epoch repeats only the last shard. Both stop after the first. | 15 | None |

**DeepSpeed.** The two fresh programs can be the same, so no resume can give one a 0 and the other a 1.

**Lightning.** The step does have the count of the batches so far, and so the ended epoch's length. That is 4 in both. Once they have loaded the state, both loaders give the rows 2 and 3, end with the saved state, and then give a whole pass. The first job must drop those two rows, and the second must train on them. So neither the bytes nor any amount of reading ahead tells them apart. Lightning's file of an epoch's end is exact for the first and wrong for the second, since it loads no state. To do the same would trade this loader for the endless streams that resumed exactly in that release.

Both are faults of what that release saved. No step of this release has them, and the resume warns. So they have left the known issues, and the changelog's steps for an upgrade say what to do.
