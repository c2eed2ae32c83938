# Keeping Lightning's contract

> **Replaced in part.** If a loader has a state, an epoch's snapshot now [comes a step later](lightning-beside-its-files.md).

**The problem.** An independent tester ran ordinary Lightning programs with Lightning's files and with our strategies, and found fourteen differences. Our tests had followed only our own recipe.
They had three roots: a path was only an entry in a table, the weights bypassed Lightning's checkpoint, and a snapshot came before its batch's last work. Nothing here was timed.

## Paths

| Option | Outcome |
|---|---|
| Only a table in each step | This was the released design. Lightning looks at files to find "last" and a free name, and found none. |
| Commit, and then write a file that names the step | Not built. It is the simplest, but each save would block for its upload. |
| Write that file in the background, after the commit | Not built. An agent commits after its worker's death, and the file would then be missing. |
| Only such files, and no table | Not built. A job whose folder is lost with its host would lose its best checkpoint's path. |
| **A pointer at once, and the table decides** | In use. The table commits with its step, so a path whose newest save was lost still gives the one before. |

Each save is spared from its commit on. The table notes for each step that has lost its path which save replaces it, and rank 0 releases it once that has committed. If that save fails, the duty passes to its own replacement.
Lightning removes a path just after the save, and so too late for the save's table. The table therefore lists the paths that the callbacks have just stopped naming, and a restart drops those whose files are gone.

A program's own saves are now always files. That deleted the step to resume from that each step named, the rule about `keep_last`, and the marks beside files, which are now used only for older runs.
The tester proposed to tell Lightning's saves by their caller. We kept to paths, since a subclass of `ModelCheckpoint` may save averages beside each checkpoint through the same calls.

To read the table was a restore, and so counted as resuming. `peek_with` reads it without that. Every Trainer now carries the table on, whether it has resumed or not.

A failed save could have raised at once, as a failed write does. But an outage of the store must kill no job, so it raises at the end of `fit`, and only if no later save has made up for it.

## Weights

Hooks get the real `state_dict`, and what they leave in it is saved. Under DDP a load returns the weights in the host's memory, and Lightning's own code puts them in the model. That gives its order of hooks, `strict_loading` and its casts, for the price of copies on the host.
The optimizers are filled in place later, by their parameters' names. We did not hand those over as plain states too, since low-bit and split optimizers can be restored only into their objects. So hooks still see empty `optimizer_states`.
A sharded model is filled in place before the hooks, as `ModelParallelStrategy` does it. What a hook then replaces is copied in.

## Snapshots

No hook runs after validation, the module's own hooks and the plateau schedulers, so a snapshot follows the loops' `on_advance_end`. Its counters are then set to a place from which Lightning resumes exactly.
Our first try wrapped the epoch's end from `on_train_epoch_end`, which runs within that very call, so the snapshot came an epoch late. The tester's fourteen cases all passed, and 3 of the differential test's first 24 seeds failed.
A fourth showed [a loader that resumed in the wrong order](bugs/lightning-stateful-loader-resumes-in-another-order.md).
The next 42 seeds showed two more faults. A SIGTERM within validation made a snapshot of an unfinished batch, and Lightning leaves out the plateau schedulers at the end of a resumed epoch.
One other failure was the test's own: Lightning saves "last" at the end of a process that has saved nothing, which an unbroken job never is. The test's callback now leaves that out on both sides.
Seed 55 then showed that a resumed job which saved nothing never released what its predecessor had replaced.

## The place in the data

A second tester found four ways to lose or repeat batches. They shared a root: Lightning begins a resumed pass early, and we began it a second time and knew nothing of how the saved one had begun.
Now our own fetcher notes what each pass draws at its start, and the loaders' states before a batch that is fetched ahead. A resumed job begins its pass once, from those. It loads a state that tells the place, and otherwise skips.

| Option | Outcome |
|---|---|
| Always skip | Not built. A long stream would be read again from its start. |
| Always load a `StatefulDataLoader`'s state | The former design. Torchdata draws a stateless sampler's order anew, and counts a stateless stream's batches twice. |
| Save the batch that was fetched ahead | Not built. A batch need not be a plain value. |
| Restore the global generators for good | Not built. It would override a program that seeds itself anew, which Lightning's files allow. |

Our first try gave a loader with persistent workers another order in the next epoch, since new workers draw a seed first. They are now started beforehand.

## What it costs

- A program's own full save blocks for its file, and needs a shared folder.
- A save blocks for its commit if it replaces one of Lightning's files, or if the job is about to end.
- `save_top_k=-1` now keeps every step, and a run's record has limited room.
- If a host is lost before a save to a new path commits, its pointer names nothing. To load it raises, and says to give "shardline". ["last" passes over it](bugs/lightning-last-names-a-lost-save.md).
- Saves through a Checkpointer that the program has lent to a strategy stay spared, even the program's own.
