# The PyTorch layer

> **Replaced in part.** A restore builds objects from [the stored tree](the-stored-tree.md) and not from names, and [`broadcast` is back](broadcast.md) in another form.

**Problem.** Trainers hold DTensors and optimizers, not Shards. Taking those must add little to the stall (10% is the target), and must not
bring in DCP's silent failures. The figures are in [the performance page](earlier-measurements.md#the-pytorch-layer), with their caveats.

## Whose copy

Torch's own copy works on any device, so the plan was to use it for everything. Forced onto plain CPU tensors, as one `_foreach_copy_` for
each 64 MiB, it stalled about 1.5 times as long as Shards do at 4 GiB, and 3 times at 0.24 GiB. So the difference is about 20 to 30 ms at either size: it
comes with the 300 tensors and not with the bytes, probably from the views and the samples that each needs.

**Choice: both.** A plain CPU tensor goes to our own loop as a NumPy view, and all else to torch. What remains is about 3 ms for 300 DTensors, which
is within the target at 4 GiB and not at 0.24. The benchmark still measures the other way.

## Restoring by broadcast

Each replica reads a part, and the process group completes the copies. With gloo on one machine that lost every time: 3.2 s against 2.1 s for
sharing between agents, which also reads each byte from storage once. A later run gave 3.1 s against 2.6 s.

It stayed for a while as `restore(broadcast=True)`, for fabrics that we could not try, and has now been removed. It never won a measurement, it was the only restore whose bytes were not
checked on the host that used them, and it needed collectives so that all ranks failed together. Commit 02823e0 is the last that has it, in `torch/relay.py`, with its tests and its benchmark.

## Design

- **A fresh optimizer's state is built from the checkpoint's table of contents.** DCP makes it by a step at a learning rate of zero. When there
  turns out to be no checkpoint, that leaves `step` at 1, and the run differs from one that never asked.
- **`StorageWriter` keeps one launch for a process.** With one for each save, arenas would be touched anew each time, and a zombie job would fence its
  successor instead of being fenced. The first version kept it for good. Review showed that a job would then fence itself by following `async_save` in a process
  with a last `dcp.save`, that ranks as threads would deadlock, and that a replaced rank would be refused. Now the ranks report their seats with their plans,
  and the launch goes on only if all are still in it. For a while, other options began a new launch too. A reviewer saw that a fenced job could take the run back that way, so now they only give a warning.
- **A fenced job stays fenced when it turns to another way of saving.** Such a turn needs a new launch, which fenced the job's own successor. A flag set by a fenced save
  would miss a job that turns before it has heard, and one launch cannot serve two processes, which number their attempts apart. So before a new launch each rank asks the
  leader whether the job's last still has the run. That may be the background process's, so its name is kept in a tensor, which `async_save` shares with that process.
  The question and the join were two steps, so a newer job that joined between them lost. The coordinator has since come to rank launches by their job first, as
  `test_a_job_that_turns_to_another_way_while_its_successor_starts_cannot_fence_the_successor` shows.
- **`StorageReader`'s metadata serves only for planning.** Each rank asks for it alone, so they could see different steps. The step is resolved once, in `read_data`.
- **`import` speaks to the leader itself.** A worker stages all it saves, which would take the whole checkpoint in memory.

## What went wrong

- **The elastic test hung after its restart.** A script with no Shardline in it failed there too, in `init_process_group`: gloo was refused at an address that it had read from the store that
  torchrun keeps across restarts. With `TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1` both got through, so the test sets it and the documents say so.
- **Importing a DCP folder hung**, for two reasons. DCP's view of a part of a file seeks the wrong way from the end, so `zipfile` could not read a chunk. And after that error
  the next job took `StopIteration` from the dead generator, which an asyncio future cannot carry, and never ended.
- **A wrong guess about strided shards.** DCP takes such a shard for one box, and we expected to have to refuse the save. In our case its own check of overlaps does
  that. A load has no such check, so the refusal is there.

## What a restore passed over in silence

Black-box tests, written from the interface alone, found restores that returned a step and had left saved state behind: an
optimizer with fewer groups, or without the `initial_lr` that a scheduler adds; moments saved by name and restored by position; an
object whose fresh state has an empty dict, a shorter list or fewer keys; and a fresh optimizer through `StorageReader`. Going back
to a step at which a parameter had no moments yet was an error.

An optimizer's entries now follow the checkpoint, and the rest are refused, but for fewer keys. No rank can tell those from a
pipeline stage without a collective, so they get a warning. Building the missing entries was not tried: a name does not say whether
its key was `3` or `"3"`.

## Corners of the adapter

If DDP runs in several groups, as the stages of a pipeline do, a buffer of one name must be equal on their first ranks, or the save fails. Each of those saves a digest beside the buffer for that. Give such buffers different names. The check needs a Checkpointer whose ranks are those of its process group, and leaves out buffers that are DTensors, sparse or quantized.

A restore changes `__iter__` of torchdata's `nodes.Loader` for the whole process, since that class would otherwise ignore a load after it was asked for its state.

The DCP backend refuses a tensor that DCP would place otherwise, and an optimizer's `state_dict()` whose plain tensors differ between the ranks. It compares a sample of those, and only in a save with collectives.
A process's writers share a launch, which a newer job fences. Its options are those of the first save. A new launch, as when the job turns from `async_save` in a process
`storage_meta` has `<run>/<step>` as the `checkpoint_id`. Its `save_id` adds the number of the launch, so a writer has it only after the commit, and a reader then gets the same.

A NumPy array that `StorageWriter` saved, or that was imported, is a plain value. The PyTorch Checkpointer checks, casts and resizes it like any array, except that an object gets it at any shape. The NumPy Checkpointer's `restore` does so too, and each rank that has a Shard of it reads it whole. `Pinned.fill` must ask for it with `None`.
