# What agents of other names leave on a disk

## The problem

A spill folder is named after its host. A pod that is killed leaves two to four shares there, and the next pod has another name. Only [the sweep after a week](the-local-disk.md) removed them, so a job that is evicted daily could fill the disk. Nothing ever removed a `.writes` file.

## The options

| Option | Verdict |
|---|---|
| Leave the host out of the name, as the local folder does | Then every job needs registers and signs of life on that disk, which by default is the temporary folder. |
| Take over other names' parts, and let the leader decide | A spill folder has no signs of life. An agent could declare another host's workers dead that had only lost their agent. |
| A shorter timer | It would delete what a pod of the same name comes back for. |
| **Remove what a commit has replaced** | Chosen. It needs no request, and no clock. |

When a launch that is not fenced commits, its agents remove the unlocked parts of that run's earlier launches, up to that step. The folder's name tells whether it is of this user and store. A part that was never finished goes then too.
The agent reads a description before it locks the part. Otherwise the part's own agent, if it were just starting, could answer a census without it. It remembers no commit beyond one sweep, since a run may be removed and begun again.

A `.writes` file holds the time at which its writes are paid for. After that it means nothing, so any agent of that user removes it.

## What is left

The parts of a run that never commits on that disk again still stay for a week. Knowing better takes a question to that run's leader, which in a folder or a bucket would first have to be started.
