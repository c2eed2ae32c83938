# Removing a run, and giving up a lost step

> **Replaced in part.** `rm --lost` now [reads a damaged step](bugs/servers-do-not-give-up-a-rotten-step.md) and [may ask for a rewind](archives-in-doubt.md#rm---lost-of-the-latest), and the store [sees a job that saves through DCP](bugs/rm-all-misses-a-dcp-job.md).

## The problem

`rm` refused a run's latest step. So a finished run kept its last checkpoint for ever, and a run whose only step was lost could not be mended at all.
A drain waited until every checkpoint was whole, so that one step also kept every node in the store, and `status` failed for good.

## What was chosen

**The run's record stays, with no checkpoints.** We considered deleting it from the catalog, and did not build that. The nodes' copies would then look like
a catalog that was rolled back. A node that was away would never hear that the saves are dead, and unknown is not dead. A new run of that name would count its
serials from 1 again, and meet the old folders. With the record kept, none of this needs new code: the removal changes the latest checkpoint, so it is replicated like a commit or a rewind.
The price is one small record for each name that was ever used. `status` leaves such a run out.

**Removal fences every launch so far.** It is refused while the record has a writer that has not ended. But a launch also counts as ended when its hosts have been
silent for a minute, and those may only be cut off. Without the fence, that job would go on saving into the emptied run, and nobody would notice.

**`--lost` is checked, and `--all` is not.** Whoever removes a whole run wants it gone in any state. Whoever gives up a step believes that it is lost, and the likeliest
mistake is that a switch is down. So the leader must have heard from every node that is not draining. It counts damaged fragments as present, since
a restore can combine their good blocks. A step that is lost through damage alone therefore needs `rewind` and a plain `rm`, or `--all`.

**A lost segment holds up only the nodes that may have some of it.** Its last fragments are worth keeping until an operator gives them up, since a disk may yet come back.

**`recover --force` keeps the list of draining nodes.** It used to empty the list, which the manual mentioned and the command did not.

## What it does not do

- A job that saves through DCP's `StorageWriter` has no launch between its saves, so the store cannot tell that it is running.
- Removing the latest step needs nodes that can store a record, which a plain `rm` does not.
- The simulator's random operator does not remove runs. The rules have unit tests, and the verbs have tests with real processes.

## The limits in detail

- For `rm --lost`, the leader must find that some segment has too few fragments left. Damaged fragments count, since a restore can use the good blocks of each.
- A step that is only out of reach is not lost. So this is refused while a node is down, unless that node is draining: `drain` is how you say that a node will not come back.
- Giving up the latest step is refused while a job has the run open for saving. The newest remaining step that no rewind went past becomes the latest, as after a `rewind`.
